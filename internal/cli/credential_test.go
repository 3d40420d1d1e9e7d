package cli

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/ops/keyring"
)

func TestARevokedFileIsNotIssuedAgain(t *testing.T) {
	dir := keyring.Dir(t.TempDir())
	authority, err := creds.NewAuthority(1)
	if err != nil {
		t.Fatal(err)
	}
	holder, path := creds.Identity{Name: "farm", Role: creds.Client}, filepath.Join(t.TempDir(), "farm.pem")
	saved := authority.Save(dir.Authority())
	issued, err := issueOnce(dir.Authority(), holder, path)
	if err := errors.Join(saved, err); err != nil {
		t.Fatal(err)
	}
	if err := dir.NoteRevoked(issued.Cluster().String(), issued.Identity().Serial); err != nil {
		t.Fatal(err)
	}
	if _, err := issueOnce(dir.Authority(), holder, path); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the repeat gives %v", err)
	}
}
