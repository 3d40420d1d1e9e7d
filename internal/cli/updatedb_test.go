package cli

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestUpdatedbIsToldToSkipTheTree(t *testing.T) {
	for _, c := range []struct{ before, after, logged string }{
		{"# PRUNEFS=\"x\"\nPRUNEFS=\"NFS fuse.ceph\"\nPRUNEPATHS=\"/tmp\"\n", "# PRUNEFS=\"x\"\nPRUNEFS=\"NFS fuse.ceph fuse.shoal\"\nPRUNEPATHS=\"/tmp\"\n", "added"},
		{`PRUNEFS = "9p afs"`, `PRUNEFS = "9p afs fuse.shoal"`, "added"},
		{`PRUNEFS="FUSE.SHOAL"`, `PRUNEFS="FUSE.SHOAL"`, ""},
		{`PRUNEPATHS="/tmp"`, `PRUNEPATHS="/tmp"`, "may walk"},
	} {
		var logged bytes.Buffer
		path, log := filepath.Join(t.TempDir(), "updatedb.conf"), slog.New(slog.NewTextHandler(&logged, nil))
		if keepUpdatedbOut(path, log); logged.Len() > 0 {
			t.Errorf("with no updatedb it logged %s", &logged)
		}
		if err := os.WriteFile(path, []byte(c.before), 0o644); err != nil {
			t.Fatal(err)
		}
		keepUpdatedbOut(path, log)
		keepUpdatedbOut(path, log)
		if after, _ := os.ReadFile(path); string(after) != c.after || !strings.Contains(logged.String(), c.logged) {
			t.Errorf("%q became %q, with the log %s", c.before, after, &logged)
		}
	}
}
