package cli

import (
	"strings"
	"testing"
)

func TestAPipedDrainPrintsEachStageOnce(t *testing.T) {
	var out strings.Builder
	logStage := stageLogger(&out)
	for _, stage := range []string{"", "preparing, with 9 to copy", "preparing, with 4 to copy", "", "lending, with 2 in use"} {
		logStage(stage)
	}
	if want := "The drain is preparing, with 9 to copy.\nThe drain is lending, with 2 in use.\n"; out.String() != want {
		t.Errorf("it prints %q", out.String())
	}
}
