package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func TestATransferThroughAMountNeverDeletesItsOwnSource(t *testing.T) {
	own, start := withACLs(t, true)
	shoal := func(args ...string) (string, error) {
		out, err := exec.Command(devtest.Binary(t), append(args, "--dir", own.Dir())...).CombinedOutput()
		return string(out), err
	}
	whole, local := start().dir, t.TempDir()
	credential, frame := local+"/reef.pem", whole+"/shows/reef/frame"
	must(t, errors.Join(os.MkdirAll(whole+"/shows/reef", 0o755), os.WriteFile(frame, nil, 0o644), os.Symlink(whole+"/shows/reef", local+"/link")))
	for _, args := range [][]string{{"project", "create", "/shows/reef"}, {"credential", "issue", credential, "--name", "reef", "--project", "/shows/reef"}} {
		if out, err := shoal(args...); err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
	}
	project := startMountWith(t, own, openTempDir(t), credential).dir
	for _, args := range [][]string{
		{"import", whole + "/shows/reef", "/shows"},
		{"import", local + "/link", "/shows"},
		{"import", project, "/shows"},
		{"export", "/", whole + "/shows", "--credential", credential},
		{"export", "/shows", project, "--dry-run"},
	} {
		out, err := shoal(append(args, "--delete")...)
		if _, lost := os.Stat(frame); lost != nil || err == nil || !strings.Contains(out, "inside the other") {
			t.Fatalf("%v ends with %v, and the source gives %v: %s", args, err, lost, out)
		}
	}
}
