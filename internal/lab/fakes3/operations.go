package fakes3

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

const (
	maxBatchKeys   = 1000
	maxDeleteBytes = 2 << 20
	maxObjectBytes = 5 << 30
	crc32cHeader   = "X-Amz-Checksum-Crc32c"
)

var digests = map[string]func() hash.Hash{
	crc32cHeader:           func() hash.Hash { return crc32.New(castagnoli) },
	"X-Amz-Checksum-Crc32": func() hash.Hash { return crc32.NewIEEE() },
	"Content-Md5":          md5.New,
}

// verifier fails at the end of a body that does not match its checksum.
type verifier struct {
	body io.Reader
	hash hash.Hash
	want string
}

func (v verifier) Read(p []byte) (int, error) {
	n, err := v.body.Read(p)
	v.hash.Write(p[:n])
	if errors.Is(err, io.EOF) && base64.StdEncoding.EncodeToString(v.hash.Sum(nil)) != v.want {
		err = errBadDigest
	}
	return n, err
}

// verified checks body against each checksum in the header, and refuses those that it cannot check.
func verified(body io.Reader, header http.Header) (io.Reader, error) {
	for name := range header {
		if digest, known := digests[name]; known {
			body = verifier{body, digest(), header.Get(name)}
		} else if strings.HasPrefix(name, "X-Amz-Checksum-") || name == "X-Amz-Decoded-Content-Length" || name == "X-Amz-Copy-Source" {
			return nil, errUnsupported
		}
	}
	return body, nil
}

// bitFlipper damages one byte of a body.
type bitFlipper struct {
	body  io.Reader
	ahead int64 // how many bytes come before that one
}

func (f *bitFlipper) Read(p []byte) (int, error) {
	n, err := f.body.Read(p)
	if f.ahead >= 0 && f.ahead < int64(n) {
		p[f.ahead] ^= 1
	}
	f.ahead -= int64(n)
	return n, err
}

func (x *exchange) maybeCorrupt(body io.Reader, size int64) io.Reader {
	if size > 0 && x.happens(x.settings.CorruptBody) {
		return &bitFlipper{body, x.random.Int64N(size)}
	}
	return body
}

func (x *exchange) put(key string) error {
	header, size := x.r.Header, x.r.ContentLength
	only := condition{absent: header.Get("If-None-Match") == "*", match: header.Get("If-Match")}
	if header.Get("If-None-Match") != "" && !only.absent {
		return errUnsupported
	}
	if size < 0 || size > maxObjectBytes {
		return errBadArgument
	}
	class := cmp.Or(bucket.Class(header.Get("X-Amz-Storage-Class")), bucket.Standard)
	if !slices.Contains(bucket.Classes, class) {
		return errBadClass
	}
	if !x.admit(&x.putLimiter, x.settings.PutLimit, key) {
		return errSlowDown
	}
	x.puts.Add(1)
	x.spent.add(class, prices[class].put, 0)
	body, err := verified(x.maybeCorrupt(x.r.Body, size), header)
	if err != nil {
		return err
	}
	upload, err := x.disk.receive(body, class)
	if err != nil {
		return err
	}
	x.awaitEffect()
	if err := x.disk.commit(key, upload, only); err != nil {
		return err
	}
	x.putBytes.Add(uint64(size))
	x.w.Header().Set("ETag", upload.etag())
	x.reply(http.StatusOK)
	return nil
}

func (x *exchange) get(key string) error {
	if !x.admit(&x.getLimiter, x.settings.GetLimit, key) {
		return errSlowDown
	}
	x.gets.Add(1)
	x.awaitEffect()
	object, err := x.disk.open(key)
	if err != nil {
		return err
	}
	defer object.file.Close()

	header, status, offset, length := x.w.Header(), http.StatusOK, int64(0), object.size
	if asked := x.r.Header.Get("Range"); asked != "" {
		if offset, length, err = parseRange(asked, object.size); err != nil {
			return err
		}
		status = http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, object.size))
	} else if x.r.Header.Get("X-Amz-Checksum-Mode") == "ENABLED" {
		header.Set(crc32cHeader, base64.StdEncoding.EncodeToString(object.crc[:]))
	}
	if _, err := object.file.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	header.Set("ETag", object.etag())
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(length, 10))
	x.reply(status)

	if length > 0 && x.happens(x.settings.CutBody) {
		length = x.random.Int64N(length)
	}
	x.getBytes.Add(uint64(length))
	x.spent.add(object.class, prices[object.class].get+prices[object.class].gibRead*float64(length)/gib, 0)
	// A limited file goes out by sendfile. After a short body, for whatever reason, net/http closes the connection.
	_, _ = io.Copy(x.w, x.maybeCorrupt(io.LimitReader(object.file, length), length))
	return nil
}

// parseRange reads "bytes=FIRST-LAST", where either number may be missing, and clips it to the object.
func parseRange(header string, size int64) (offset, length int64, err error) {
	span, inBytes := strings.CutPrefix(header, "bytes=")
	from, to, dashed := strings.Cut(span, "-")
	first, firstErr := strconv.ParseUint(cmp.Or(from, "0"), 10, 62)
	last, lastErr := strconv.ParseUint(cmp.Or(to, strconv.FormatInt(size, 10)), 10, 62)
	if !inBytes || !dashed || firstErr != nil || lastErr != nil {
		return 0, 0, errBadArgument
	}
	offset, end := int64(first), min(int64(last)+1, size)
	if from == "" {
		offset, end = max(size-int64(last), 0), size
	}
	if offset >= end {
		return 0, 0, errBadRange
	}
	return offset, end - offset, nil
}

func pageSize(query url.Values) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxBatchKeys)))
	if err != nil || limit < 1 {
		return 0, errBadArgument
	}
	return min(limit, maxBatchKeys), nil
}

type listed struct {
	Key          string
	Size         int64
	LastModified time.Time
}

type listing struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	Name, Prefix          string
	KeyCount              int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listed
}

func newListing(bucket, prefix string, page []listed, more bool) *listing {
	result := &listing{Name: bucket, Prefix: prefix, KeyCount: len(page), IsTruncated: more, Contents: page}
	if more {
		result.NextContinuationToken = page[len(page)-1].Key
	}
	return result
}

func (x *exchange) list(query url.Values) error {
	if query.Get("delimiter") != "" {
		return errUnsupported
	}
	limit, err := pageSize(query)
	if err != nil {
		return err
	}
	prefix := query.Get("prefix")
	if !x.admit(&x.getLimiter, x.settings.GetLimit, prefix) {
		return errSlowDown
	}
	x.lists.Add(1)
	x.spent.add(bucket.Standard, prices[bucket.Standard].put, 0)
	x.awaitEffect()
	page, more := x.disk.list(prefix, cmp.Or(query.Get("continuation-token"), query.Get("start-after")), limit)
	objects := make([]listed, len(page))
	for i, e := range page {
		objects[i] = listed{e.key, e.size, time.Unix(e.stored, 0).UTC()}
	}
	x.replyXML(http.StatusOK, newListing(x.bucket, prefix, objects, more))
	return nil
}

type named struct{ Key string }

type deletion struct {
	Objects []named `xml:"Object"`
	Quiet   bool
}

type deleteResult struct {
	XMLName xml.Name `xml:"DeleteResult"`
	Deleted []named
	Error   []refusal
}

func readDeletion(w http.ResponseWriter, r *http.Request) (request deletion, _ error) {
	body, err := verified(http.MaxBytesReader(w, r.Body, maxDeleteBytes), r.Header)
	if err != nil {
		return request, err
	}
	text, err := io.ReadAll(body)
	if err != nil {
		return request, errors.Join(err, errBadArgument)
	}
	if xml.Unmarshal(text, &request) != nil || len(request.Objects) == 0 || len(request.Objects) > maxBatchKeys {
		return request, errBadArgument
	}
	return request, nil
}

func (x *exchange) delete() error {
	request, err := readDeletion(x.w, x.r)
	if err != nil {
		return err
	}
	var result deleteResult
	var doomed []string
	for _, object := range request.Objects {
		switch key := object.Key; {
		case !x.admit(&x.putLimiter, x.settings.PutLimit, key):
			result.Error = append(result.Error, errSlowDown.about(key))
		case x.happens(x.settings.FailDelete):
			result.Error = append(result.Error, errInjected.about(key))
		default:
			doomed = append(doomed, key)
			x.chargeForDelete(key)
			if !request.Quiet {
				result.Deleted = append(result.Deleted, object)
			}
		}
	}
	x.deletes.Add(uint64(len(doomed)))
	x.awaitEffect()
	if err := x.disk.remove(doomed); err != nil {
		return err
	}
	x.replyXML(http.StatusOK, result)
	return nil
}
