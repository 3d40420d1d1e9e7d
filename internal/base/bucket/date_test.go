package bucket_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

func TestS3TellsTheDateOfAReplyThatHasOne(t *testing.T) {
	for want, header := range map[time.Time][]string{time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC): {"Sat, 03 Feb 2001 04:05:06 GMT"}, {}: nil} {
		b := dialS3(t, "s3://test", serveHTTP(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header()["Date"] = header
			w.Header().Set("ETag", `"e"`)
		})))
		var heard time.Time
		_, _, err := b.Get(bucket.WithDates(t.Context(), func(date time.Time) { heard = date }), "k", bucket.Range{})
		if err != nil || !heard.Equal(want) {
			t.Errorf("the header %q gives %v and %v", header, heard, err)
		}
	}
}
