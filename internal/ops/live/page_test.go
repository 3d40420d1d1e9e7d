package live

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/admin"
)

// The sampler may wait half a minute for nodes and a bucket that do not answer.
func TestAnOldSampleDoesNotPassForThePresent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		page := NewPage(&Sampler{Window: 2 * time.Second}, Formats{Size: func(bytes int64) string { return fmt.Sprint(bytes) }, Text: strings.Clone})
		nodes := []admin.NodeStatus{{Name: "store1", State: "active"}}
		page.show(&Sample{Time: time.Now(), Rates: Rates{Calls: 4321}, Answered: nodes, Status: &admin.Status{Healthy: true, Nodes: nodes}}, nil, true)
		for _, current := range []bool{true, false} {
			time.Sleep(4 * time.Second)
			reply := httptest.NewRecorder()
			page.Handler(false).ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
			for text, wanted := range map[string]bool{"Healthy": current, "4,321/s": current, "store1": current, "No answer for 8s": !current} {
				if strings.Contains(reply.Body.String(), text) != wanted {
					t.Errorf("whether %q is shown should be %v in %s", text, wanted, reply.Body)
				}
			}
		}
	})
}
