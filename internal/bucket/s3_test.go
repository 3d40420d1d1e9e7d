package bucket_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/standin"
)

func serveHTTP(t *testing.T, handler http.Handler) (endpoint string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func serveStandin(t *testing.T, settings standin.Settings) (endpoint string) {
	store, err := standin.Open(standin.Options{
		Dir: t.TempDir(), Bucket: "test", Settings: settings, Random: ident.SeededRandom(1), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return serveHTTP(t, store)
}

func dialS3(t *testing.T, url, endpoint string) bucket.Bucket {
	b, err := bucket.NewS3(t.Context(), bucket.S3Options{URL: url, Endpoint: endpoint, AccessKey: "a", SecretKey: "s"})
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestS3ExplainsRefusalsAndNeverRetries(t *testing.T) {
	for _, c := range []struct {
		status     int
		code, text string
		is         error
	}{
		{503, "SlowDown", "slow down", bucket.ErrThrottled},
		{409, "ConditionalRequestConflict", "conditional", bucket.ErrCondition},
		{404, "NoSuchBucket", "no such bucket", nil},
		{403, "InvalidAccessKeyId", "refuses the keys", bucket.ErrDenied},
		{500, "InternalError", "InternalError", nil},
	} {
		var requests atomic.Int32
		b := dialS3(t, "s3://test", serveHTTP(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			if hash := r.Header.Get("X-Amz-Content-Sha256"); hash != "UNSIGNED-PAYLOAD" {
				t.Errorf("the body was hashed to %s", hash)
			}
			if !strings.Contains(r.Header.Get("Authorization"), "x-amz-checksum-crc32c") {
				t.Error("the checksum is not signed")
			}
			w.WriteHeader(c.status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
		})))
		_, err := b.Put(t.Context(), "k", []byte("v"), bucket.Condition{Match: "e"})
		if err == nil || !strings.Contains(err.Error(), c.text) || requests.Load() != 1 {
			t.Errorf("%s: %v, after %d requests", c.code, err, requests.Load())
		}
		for _, kind := range []error{bucket.ErrThrottled, bucket.ErrCondition, bucket.ErrNotFound, bucket.ErrDenied} {
			if errors.Is(err, kind) != errors.Is(c.is, kind) {
				t.Errorf("%s: %v, want the kind %v", c.code, err, c.is)
			}
		}
	}
}

func TestS3RefusesAReplyThatIgnoresTheRange(t *testing.T) {
	b := dialS3(t, "s3://test", serveHTTP(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "0123") })))
	if got, _, err := b.Get(t.Context(), "k", bucket.Range{Offset: 2, Length: 4}); err == nil {
		t.Errorf("got %q", got)
	}
}

func TestS3NamesBadSettings(t *testing.T) {
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	var lookups atomic.Int32
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", serveHTTP(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { lookups.Add(1) })))
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	endpoint := serveStandin(t, standin.Settings{})
	for want, options := range map[string]bucket.S3Options{
		"write s3://name":       {URL: "studio", Endpoint: endpoint},
		"is not an endpoint":    {URL: "s3://test", Endpoint: "localhost:9000"},
		"set AWS_ACCESS_KEY_ID": {URL: "s3://test", Endpoint: endpoint},
	} {
		if _, err := bucket.NewS3(t.Context(), options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v, want %q", options, err, want)
		}
	}
	if lookups.Load() != 0 {
		t.Error("the instance-metadata service was asked for keys")
	}

	t.Setenv("AWS_ACCESS_KEY_ID", "a")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "s")
	b, err := bucket.NewS3(t.Context(), bucket.S3Options{URL: "s3://test", Endpoint: endpoint})
	if err != nil {
		t.Fatal(err)
	}
	mustPut(t, b, "k", []byte("with the environment's keys"))
}
