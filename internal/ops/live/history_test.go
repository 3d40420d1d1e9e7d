package live

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

// firstMinute is recent, since the page shows no old sample.
var firstMinute = time.Now().Truncate(time.Minute)

// sampleOf has a node for each letter: active, joining, leaving or down. With none, no node has answered.
func sampleOf(minute int, nodes string) *Sample {
	s := &Sample{Time: firstMinute.Add(time.Duration(minute) * time.Minute), Status: &admin.Status{Balanced: true}}
	for i, letter := range nodes {
		state := map[rune]string{'a': "active", 'j': "joining", 'l': "draining", 'd': "down"}[letter]
		s.Status.Nodes = append(s.Status.Nodes, admin.NodeStatus{Name: ident.NodeName(fmt.Sprint("n", i)), State: state, Leaving: letter == 'l', Shards: 5})
	}
	s.Answered = s.Status.Nodes
	return s
}

func TestThePlotsMarkWhatHasHappened(t *testing.T) {
	for samples, want := range map[string]string{
		"aaa,aaaj,aaajjj,aaaajj,aaaaaa,aaaaaa": "0-3 resize 3→6",
		"aaa,aaaaaa,aaaaaa":                    "0-1 resize 3→6",
		"aaaaa,aaall,aaal,aaa":                 "0-2 resize 5→3",
		"aaa,aad,aaj,aaa":                      "0-2 node down",
		"aad,aadj,aada":                        "0-0 node down;0-1 resize 3→4;1-2 node down",
		"aaa,,,aaa":                            "0-2 no node answers",
	} {
		var h history
		for minute, nodes := range strings.Split(samples, ",") {
			h.add(sampleOf(minute, nodes))
		}
		var got []string
		for _, span := range h.chart().Spans {
			got = append(got, fmt.Sprint(span.From.Minutes(), "-", span.To.Minutes(), " ", span.Names[0]))
		}
		if strings.Join(got, ";") != want {
			t.Errorf("%s is marked as %q, want %q", samples, got, want)
		}
	}
}

func TestThePlotsKeepAnHourWithEachSlowCallWhereItEnded(t *testing.T) {
	var h history
	for minute := range 100 {
		s := sampleOf(minute, "aaa")
		if minute == 99 {
			s.Status.SlowCalls = []admin.SlowCall{{Ended: s.Time.Add(-150 * time.Second), Seconds: 2}}
		}
		h.add(s)
	}
	if c := h.chart(); c.End != time.Hour || len(c.Times) != 61 || slices.Index(c.Panels[2].Lines[0].Values, 2000) != 58 {
		t.Errorf("the plots cover %v in %d points, and the slowest calls are %v", c.End, len(c.Times), c.Panels[2].Lines[0].Values)
	}
}

func TestADrainsProgressCountsTheNodesThatHaveLeft(t *testing.T) {
	page := NewPage(&Sampler{Window: time.Hour}, Formats{Size: func(int64) string { return "" }, Text: strings.Clone})
	for minute, nodes := range []string{"aaallll", "aaal"} {
		page.show(sampleOf(minute, nodes), nil, true)
	}
	reply := httptest.NewRecorder()
	if page.Handler(false).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/", nil)); !strings.Contains(reply.Body.String(), `<progress value="0.75">`) {
		t.Errorf("the page is:\n%s", reply.Body)
	}
}

func TestThePageDoesNotSayHealthyAboveAProblem(t *testing.T) {
	page := NewPage(&Sampler{Window: time.Hour}, Formats{Size: func(int64) string { return "" }, Text: strings.Clone})
	for _, problems := range [][]string{nil, {"the bucket does not answer"}} {
		sample, reply := sampleOf(0, "aaa"), httptest.NewRecorder()
		sample.Status.Healthy, sample.Status.Serving, sample.Status.Problems = true, true, problems
		page.show(sample, nil, true)
		page.Handler(false).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/", nil))
		if strings.Contains(reply.Body.String(), ">Healthy<") != (problems == nil) {
			t.Errorf("with the problems %q the page is:\n%s", problems, reply.Body)
		}
	}
}
