package bucket_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/bucket/s3bucket"
)

func TestS3ReplacesAnObjectInAStoreThatTakesOnlyUnquotedETags(t *testing.T) {
	b := dialS3(t, "s3://test", serveHTTP(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"5d41"`)
		if r.Header.Get("If-None-Match") != "*" && r.Header.Get("If-Match") != "5d41" {
			w.WriteHeader(http.StatusPreconditionFailed)
		}
	})))
	etag, err := b.Put(t.Context(), "k", nil, bucket.IfAbsent)
	if err == nil {
		_, err = b.Put(t.Context(), "k", nil, bucket.IfMatch(etag))
	}
	if err != nil {
		t.Error(err)
	}
}

func TestS3AsksForEncryption(t *testing.T) {
	const header = "X-Amz-Server-Side-Encryption"
	asked := make(chan string, 1)
	endpoint := serveHTTP(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r.Header.Get(header) + " " + r.Header.Get(header+"-Aws-Kms-Key-Id")
		if w.Header().Set("ETag", `"1"`); r.Header.Get(header) == "" {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	for encryption, want := range map[s3bucket.Encryption]string{
		{}:                               "demands encryption needs --sse",
		{Method: "AES256"}:               "AES256 ",
		{Method: "aws:kms"}:              "aws:kms ",
		{Method: "aws:kms", Key: "film"}: "aws:kms film",
		{Key: "film"}:                    "aws:kms film",
		{Method: "AES256", Key: "film"}:  "leave out --sse-key, or give --sse aws:kms",
		{Method: "aes"}:                  "give --sse AES256 or --sse aws:kms",
	} {
		var got string
		b, err := s3bucket.New(t.Context(), s3bucket.Options{URL: "s3://test", Endpoint: endpoint, AccessKey: "a", SecretKey: "s", Encryption: encryption})
		if err == nil {
			_, err = b.Put(t.Context(), "k", nil, bucket.Always)
			got = <-asked
		}
		if err == nil && got != want || err != nil && (!strings.HasSuffix(err.Error(), want) || !strings.Contains(want, "--sse")) {
			t.Errorf("%+v asks for %q (%v), and should give %q", encryption, got, err, want)
		}
	}
}
