package creds_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestSavedAuthorityIssuesCredentialsThatLoad(t *testing.T) {
	dir := t.TempDir()
	authorityPath := filepath.Join(dir, "ca.pem")
	if err := must(creds.NewAuthority(42)).Save(authorityPath); err != nil {
		t.Fatal(err)
	}
	for role := creds.ReadOnly; role <= creds.Node; role++ {
		path := filepath.Join(dir, role.String()+".pem")
		want := creds.Identity{Name: "wörker 7", Serial: 1<<63 + 5, Role: role, SquashRoot: role%2 == 0}
		if err := must(must(creds.LoadAuthority(authorityPath)).Issue(want)).Save(path); err != nil {
			t.Fatal(err)
		}
		if loaded := must(creds.Load(path)); loaded.Identity() != want || loaded.Cluster() != 42 {
			t.Errorf("loaded %+v of cluster %v, want %+v", loaded.Identity(), loaded.Cluster(), want)
		}
	}
	for _, entry := range must(os.ReadDir(dir)) {
		if mode := must(entry.Info()).Mode(); mode != 0o600 || !strings.HasSuffix(entry.Name(), ".pem") {
			t.Errorf("left %s with mode %v", entry.Name(), mode)
		}
	}
	if _, err := creds.Load(authorityPath); !strings.Contains(fmt.Sprint(err), "it is the cluster's authority") {
		t.Errorf("loading the authority as a credential: %v", err)
	}
	if _, err := creds.LoadAuthority(filepath.Join(dir, "node.pem")); !strings.Contains(fmt.Sprint(err), "it is a credential") {
		t.Errorf("loading a credential as the authority: %v", err)
	}
}

func TestIssueNeedsARoleAndMintsSerials(t *testing.T) {
	authority := must(creds.NewAuthority(1))
	if _, err := authority.Issue(creds.Identity{Name: "x"}); err == nil {
		t.Error("issued a credential without a role")
	}
	id := creds.Identity{Role: creds.Client}
	if a, b := must(authority.Issue(id)).Identity().Serial, must(authority.Issue(id)).Identity().Serial; a == b || a == 0 {
		t.Errorf("serials %d and %d", a, b)
	}
}

func TestParseNamesWhatIsWrong(t *testing.T) {
	blocks := func() [][]byte { // certificate, authority, key
		pem := must(must(creds.NewAuthority(1)).Issue(creds.Identity{Role: creds.Node})).PEM()
		blocks := bytes.Split(pem, []byte("-----BEGIN"))[1:]
		for i := range blocks {
			blocks[i] = append([]byte("-----BEGIN"), blocks[i]...)
		}
		return blocks
	}
	ours, theirs := blocks(), blocks()
	for want, parts := range map[string][][]byte{
		"expected PEM":          {ours[0], ours[1]},
		"then the authority's":  {ours[0], ours[2]},
		"does not belong":       {ours[0], ours[1], theirs[2]},
		"not issued by the aut": {ours[0], theirs[1], ours[2]},
	} {
		if _, err := creds.Parse(bytes.Join(parts, nil)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want a mention of %q", err, want)
		}
	}
}
