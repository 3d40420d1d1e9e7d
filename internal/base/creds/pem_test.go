package creds_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/shoal-fs/shoal/internal/base/creds"
)

func TestCredentialSavedOnWindowsLoads(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "worker.pem"), creds.Identity{Name: "worker", Serial: 5, Role: creds.Client}
	if err := must(must(creds.NewAuthority(42)).Issue(want)).Save(path); err != nil {
		t.Fatal(err)
	}
	text := bytes.ReplaceAll(must(os.ReadFile(path)), []byte("\n"), []byte("\r\n"))
	for _, saved := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		if got, err := creds.Parse(must(saved.NewEncoder().Bytes(text))); err != nil || got.Identity() != want {
			t.Errorf("as %v: %v", saved, err)
		}
	}
}
