package fakes3

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// idleConns is how many connections to each store are kept for reuse.
const idleConns = 256

// Spread is an http.Handler that shows several Stores as one bucket. Each prefix lives on one store, so conditional
// writes and request limits work as on a single one. It keeps nothing, so each node's machine can run its own, as long
// as all are given the same stores in the same order.
type Spread struct {
	stores []string
	proxy  *httputil.ReverseProxy
	log    *slog.Logger
}

// NewSpread takes each store's host:port.
func NewSpread(stores []string, log *slog.Logger) (*Spread, error) {
	if len(stores) == 0 {
		return nil, errors.New("name at least one store")
	}
	for i, store := range stores {
		if _, _, err := net.SplitHostPort(store); err != nil {
			return nil, fmt.Errorf("a store is named by its host:port, not %q", store)
		} else if slices.Contains(stores[:i], store) {
			return nil, fmt.Errorf("the store %s is named twice", store)
		}
	}
	s := &Spread{stores: stores, log: log}
	s.proxy = &httputil.ReverseProxy{
		Transport: &http.Transport{MaxIdleConnsPerHost: idleConns, DisableCompression: true},
		Rewrite: func(p *httputil.ProxyRequest) {
			_, key := splitPath(p.In)
			p.Out.URL.Scheme, p.Out.URL.Host = "http", s.storeOf(key)
		},
		ErrorHandler: s.fail,
	}
	return s, nil
}

func (s *Spread) storeOf(key string) string {
	return s.stores[crc32.ChecksumIEEE([]byte(prefixOf(key)))%uint32(len(s.stores))]
}

func (s *Spread) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var result any
	var err error
	switch _, key := splitPath(r); {
	case key == "" && r.Method == http.MethodGet:
		result, err = s.list(r)
	case key == "" && r.Method == http.MethodPost:
		result, err = s.delete(w, r)
	default:
		s.proxy.ServeHTTP(w, r)
		return
	}
	if err != nil {
		s.fail(w, r, err)
		return
	}
	w.Header().Set("Content-Type", "application/xml")
	_ = xml.NewEncoder(w).Encode(result) // fails only if the client has gone
}

// fail passes a store's refusal on. If a store gave no answer, neither does the Spread: the request may have taken effect.
func (s *Spread) fail(w http.ResponseWriter, r *http.Request, err error) {
	refused, ok := errors.AsType[*refusal](err)
	if !ok {
		s.log.Warn("a store did not answer", "method", r.Method, "path", r.URL.Path, "error", err)
		panic(http.ErrAbortHandler)
	}
	w.WriteHeader(refused.status)
	_ = xml.NewEncoder(w).Encode(refused) // fails only if the client has gone
}

// ask sends r to a store with another body, and decodes the answer.
func (s *Spread) ask(r *http.Request, store string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(r.Context(), r.Method, "http://"+store+r.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	reply, err := s.proxy.Transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if err != nil || reply.StatusCode == http.StatusOK {
		return cmp.Or(err, xml.Unmarshal(text, result))
	}
	refused := &refusal{status: reply.StatusCode}
	return cmp.Or(xml.Unmarshal(text, refused), error(refused))
}

// list merges a page from every store. One that has more gives a full page, so no key before the merged page's end is missed.
func (s *Spread) list(r *http.Request) (*listing, error) {
	limit, err := pageSize(r.URL.Query())
	if err != nil {
		return nil, err
	}
	pages := make([]listing, len(s.stores))
	var asking errgroup.Group
	for i, store := range s.stores {
		asking.Go(func() error { return s.ask(r, store, nil, &pages[i]) })
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	var objects []listed
	more := false
	for _, page := range pages {
		objects, more = append(objects, page.Contents...), more || page.IsTruncated
	}
	slices.SortFunc(objects, func(a, b listed) int { return strings.Compare(a.Key, b.Key) })
	return newListing(pages[0].Name, pages[0].Prefix, objects[:min(len(objects), limit)], more || len(objects) > limit), nil
}

func (s *Spread) delete(w http.ResponseWriter, r *http.Request) (*deleteResult, error) {
	request, err := readDeletion(w, r)
	if err != nil {
		return nil, err
	}
	results := make([]deleteResult, len(s.stores))
	var asking errgroup.Group
	for i, store := range s.stores {
		part := deletion{Quiet: request.Quiet}
		part.Objects = slices.DeleteFunc(slices.Clone(request.Objects), func(o named) bool { return s.storeOf(o.Key) != store })
		if len(part.Objects) > 0 {
			asking.Go(func() error {
				body, err := xml.Marshal(part)
				if err != nil {
					return err
				}
				return s.ask(r, store, body, &results[i])
			})
		}
	}
	err = asking.Wait()
	merged := &deleteResult{}
	for _, result := range results {
		merged.Deleted, merged.Error = append(merged.Deleted, result.Deleted...), append(merged.Error, result.Error...)
	}
	return merged, err
}
