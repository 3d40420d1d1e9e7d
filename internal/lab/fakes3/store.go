// Package fakes3 is an object store that stands in for Amazon S3 in a local cluster. It keeps one bucket in a folder,
// syncs before it answers, and is as slow, as limited and as unreliable as its Settings say. Any keys pass, so it
// belongs on loopback.
package fakes3

import (
	"encoding/xml"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// Options configure a Store.
type Options struct {
	Dir      string
	Bucket   string // the one name that it answers to, in path style
	Settings Settings
	Random   *rand.Rand // safe for concurrent use
	Log      *slog.Logger
}

// Store is an http.Handler for PutObject, GetObject, ListObjectsV2 and DeleteObjects.
type Store struct {
	bucket   string
	disk     *disk
	random   *rand.Rand
	log      *slog.Logger
	settings atomic.Pointer[Settings]

	putLimiter, getLimiter limiter
	spent                  spending

	puts, gets, lists, deletes, throttled, putBytes, getBytes atomic.Uint64
}

// Open takes the folder for itself, making it if need be.
func Open(options Options) (*Store, error) {
	s := &Store{bucket: options.Bucket, random: options.Random, log: options.Log}
	s.spent.lines = map[bucket.Class]BillLine{}
	if err := s.Change(options.Settings); err != nil {
		return nil, err
	}
	var err error
	if s.disk, err = openDisk(options.Dir); err != nil {
		return nil, err
	}
	return s, nil
}

// Close releases the folder. No request may be running.
func (s *Store) Close() error { return s.disk.dir.Close() }

// Change applies settings to the requests that arrive from now on.
func (s *Store) Change(settings Settings) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	s.settings.Store(&settings)
	return nil
}

// Counters returns the counts so far.
func (s *Store) Counters() Counters {
	return Counters{
		Puts: s.puts.Load(), Gets: s.gets.Load(), Lists: s.lists.Load(), Deletes: s.deletes.Load(),
		Throttled: s.throttled.Load(), PutBytes: s.putBytes.Load(), GetBytes: s.getBytes.Load(),
	}
}

// refusal is an error as S3 reports it.
type refusal struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
	Key     string `xml:",omitempty"`
	status  int
}

func refuse(status int, code, message string) *refusal {
	return &refusal{status: status, Code: code, Message: message}
}

func (r *refusal) Error() string { return r.Code + ": " + r.Message }

func (r refusal) about(key string) refusal {
	r.Key = key
	return r
}

var (
	errNoSuchBucket = refuse(http.StatusNotFound, "NoSuchBucket", "This store keeps another bucket.")
	errNoSuchKey    = refuse(http.StatusNotFound, "NoSuchKey", "No object has this key.")
	errBadKey       = refuse(http.StatusBadRequest, "KeyTooLongError", "The escaped key does not make a file name.")
	errBadDigest    = refuse(http.StatusBadRequest, "BadDigest", "The body does not match its checksum.")
	errBadArgument  = refuse(http.StatusBadRequest, "InvalidArgument", "The request is malformed or too large.")
	errBadClass     = refuse(http.StatusBadRequest, "InvalidStorageClass", "This store has no such storage class.")
	errBadRange     = refuse(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "The range is outside the object.")
	errPrecondition = refuse(http.StatusPreconditionFailed, "PreconditionFailed", "The condition does not hold.")
	errSlowDown     = refuse(http.StatusServiceUnavailable, "SlowDown", "Too many requests for this prefix.")
	errInjected     = refuse(http.StatusInternalServerError, "InternalError", "This failure was injected.")
	errUnsupported  = refuse(http.StatusNotImplemented, "NotImplemented", "This store does not support the request.")
)

// exchange is one request and its reply. The request takes effect at a random moment of its latency, even if the
// client has given up by then.
type exchange struct {
	*Store
	w                 http.ResponseWriter
	r                 *http.Request
	settings          *Settings
	effectAt, replyAt time.Time
}

func (s *Store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	settings, now := s.settings.Load(), time.Now()
	latency := int64(settings.MinLatency) + s.random.Int64N(int64(settings.MaxLatency-settings.MinLatency)+1)
	x := &exchange{
		Store: s, w: w, r: r, settings: settings,
		effectAt: now.Add(time.Duration(s.random.Int64N(latency + 1))), replyAt: now.Add(time.Duration(latency)),
	}
	if err := x.route(); err != nil {
		x.fail(err)
	}
}

func splitPath(r *http.Request) (bucket, key string) {
	bucket, key, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	return bucket, key
}

func prefixOf(key string) string { return key[:strings.LastIndexByte(key, '/')+1] }

func (x *exchange) route() error {
	bucket, key := splitPath(x.r)
	query := x.r.URL.Query()
	query.Del("x-id") // the SDK's name for the operation
	switch method := x.r.Method; {
	case bucket != x.bucket:
		return errNoSuchBucket
	case key == "" && method == http.MethodGet && query.Get("list-type") == "2":
		return x.list(query)
	case key == "" && method == http.MethodPost && query.Has("delete"):
		return x.delete()
	case key == "" || len(query) > 0:
		return errUnsupported
	case !validKey(key):
		return errBadKey
	case method == http.MethodPut:
		return x.put(key)
	case method == http.MethodGet:
		return x.get(key)
	}
	return errUnsupported
}

func (x *exchange) fail(err error) {
	reply, ok := errors.AsType[*refusal](err)
	if !ok {
		x.log.Warn("request failed", "method", x.r.Method, "path", x.r.URL.Path, "error", err)
		reply = refuse(http.StatusInternalServerError, "InternalError", err.Error())
	}
	// A client that is still sending would see a broken connection in place of the refusal.
	_, _ = io.Copy(io.Discard, x.r.Body)
	x.replyXML(reply.status, reply)
}

func (x *exchange) happens(chance float64) bool { return chance > 0 && x.random.Float64() < chance }

// admit charges one request to the key's prefix.
func (x *exchange) admit(limiter *limiter, perSecond int, key string) bool {
	prefix := prefixOf(key)
	if x.settings.SharedLimit {
		prefix = ""
	}
	allowed := limiter.allow(prefix, perSecond, time.Now())
	if !allowed {
		x.throttled.Add(1)
	}
	return allowed
}

func (x *exchange) awaitEffect() { time.Sleep(time.Until(x.effectAt)) }

// reply waits out the latency and sends the header, unless the reply is to be lost.
func (x *exchange) reply(status int) {
	time.Sleep(time.Until(x.replyAt))
	if x.happens(x.settings.LoseReply) {
		panic(http.ErrAbortHandler)
	}
	x.w.WriteHeader(status)
}

func (x *exchange) replyXML(status int, body any) {
	x.w.Header().Set("Content-Type", "application/xml")
	x.reply(status)
	_ = xml.NewEncoder(x.w).Encode(body) // fails only if the client has gone
}
