package report

import (
	"encoding/xml"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

const hostile = `<script src="x">&`

// shareWith is a minute's run that grows half-way, when tasks wait for stall instead of 100 ms.
func shareWith(tasks int, stall time.Duration) *night.Share {
	record := &night.Record{Lane: night.Lane{Shares: 1, Processes: 1}, Targets: 2}
	record.Verdict.Fail(referee.Lost, "%s is missing", hostile)
	record.Verdict.Longest = referee.Call{Op: "open", Name: hostile, Took: stall}
	share := &night.Share{
		Version: 2, Ended: time.Minute, Records: []*night.Record{record},
		Timing:  night.Timing{WarmUp: 5 * time.Second, Settle: 10 * time.Second},
		Setting: night.Setting{Machine: hostile, Via: hostile, Notes: []string{hostile}},
		Changes: []night.Change{{Phase: night.Growing, From: 30 * time.Second, To: 35 * time.Second}},
	}
	share.SlowCalls = []admin.SlowCall{{Ended: share.Started.Add(32 * time.Second), Method: hostile, Seconds: 0.2, AtNode: admin.Stages{{Stage: "committing", Seconds: 0.19}}}}
	for i := range tasks {
		task := night.Task{Due: time.Minute * time.Duration(i) / time.Duration(tasks), Late: 100 * time.Millisecond}
		if task.Due.Truncate(time.Second) == 32*time.Second {
			task.Late = stall
		}
		task.Ended, task.Usage.Read = task.Due+task.Late, 1e6
		record.Tasks = append(record.Tasks, task)
		share.Samples = append(share.Samples, night.Sample{At: task.Due, Membership: night.Membership{Nodes: 6 + 6*int(task.Due/(31*time.Second))}})
	}
	return share
}

func summaryWith(t *testing.T, tasks int, stall time.Duration) *night.Summary {
	t.Helper()
	summary, err := night.Summarize([]*night.Share{shareWith(tasks, stall)}, 0)
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

func TestReportsGiveTheRatioAndEscapeNames(t *testing.T) {
	summary := summaryWith(t, 600, 250*time.Millisecond)
	var page strings.Builder
	if err := NightHTML(&page, summary); err != nil {
		t.Fatal(err)
	}
	for _, report := range []string{page.String(), NightText(summary)} {
		for _, want := range []string{"2.50×", "250 ms of 150 tasks, against 100 ms of 250 steady", "6 → 12", "is missing", "committing 190 ms"} {
			if !strings.Contains(report, want) {
				t.Errorf("no %q in:\n%s", want, report)
			}
		}
	}
	for _, unwanted := range []string{"<script", "href=", "url(", `src="`} {
		if strings.Contains(page.String(), unwanted) {
			t.Errorf("the page holds %q", unwanted)
		}
	}
}

func TestReportsSayIfTheRunDidNotKeepUp(t *testing.T) {
	summary := summaryWith(t, 600, 250*time.Millisecond)
	if summary.Behind != "" {
		t.Errorf("after one short stall it says %q", summary.Behind)
	}
	summary.Behind = "THE RUN DID NOT KEEP UP"
	var page strings.Builder
	if err := NightHTML(&page, summary); err != nil || !strings.Contains(page.String(), summary.Behind) {
		t.Errorf("the page does not say so: %v", err)
	}
	if text := NightText(summary); !strings.HasSuffix(text, summary.Behind+"\n") {
		t.Errorf("the text does not end with it:\n%s", text)
	}
}

func TestTheTimelineIsWellFormedAtAnyScale(t *testing.T) {
	for _, test := range []struct {
		tasks int
		stall time.Duration
		want  string
	}{{600, 120 * time.Millisecond, "growing: p99 1.20×"}, {600, 9 * time.Second, "log scale"}, {0, 0, "Task wait"}} {
		image := Timeline(summaryWith(t, test.tasks, test.stall))
		if !strings.Contains(image, test.want) || strings.Contains(image, "NaN") || strings.Contains(image, "Inf") {
			t.Errorf("%+v gave:\n%s", test, image)
		}
		for decoder := xml.NewDecoder(strings.NewReader(image)); ; {
			if _, err := decoder.Token(); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				t.Fatalf("%+v: %v", test, err)
			}
		}
	}
}
