package cli

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/fsck"
)

func TestACheckOnKeptResultsIsNoUnqualifiedSuccess(t *testing.T) {
	resumed := &fsck.Report{AsOf: time.Date(2026, 3, 4, 5, 6, 7, 0, time.UTC), Resumed: 2}
	var out strings.Builder
	if printFsck(&out, resumed); strings.Contains(out.String(), "Nothing is wrong") || !strings.Contains(out.String(), "as of 2026-03-04T05:06:07Z") {
		t.Errorf("the report is %q", &out)
	}
	if err := checkAgeAccepted(resumed, 0); !errors.Is(err, errOldResults) {
		t.Errorf("without --max-age the check ends with %v", err)
	}
	if err := errors.Join(checkAgeAccepted(resumed, time.Hour), checkAgeAccepted(&fsck.Report{}, 0)); err != nil {
		t.Errorf("with --max-age, or with no kept result, the check ends with %v", err)
	}
}
