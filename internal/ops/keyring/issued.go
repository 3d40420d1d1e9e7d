package keyring

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Issue describes a credential, and holds no secret.
type Issue struct {
	Serial     string `json:"serial"`
	Name       string `json:"name"`
	Role       string `json:"role"`
	SquashRoot bool   `json:"squash_root"`
	// Project is the path that the project had when the credential was issued, or empty for the whole tree.
	Project string    `json:"project,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
}

// Describe returns the Issue of a credential, whose project has the given path.
func Describe(holder creds.Identity, project string) Issue {
	issue := Issue{Serial: fmt.Sprintf("%016x", holder.Serial), Name: holder.Name, Role: holder.RoleName(), SquashRoot: holder.SquashRoot, Project: project}
	if holder.Expires != 0 {
		issue.Expires = time.Unix(holder.Expires, 0).UTC()
	}
	return issue
}

func (d Dir) issued(cluster ident.Cluster) string {
	return filepath.Join(string(d), "issued-"+cluster.String())
}

// NoteIssued adds a line to the list of what has been issued with this keyring's authority.
func (d Dir) NoteIssued(cluster ident.Cluster, issue Issue) error {
	line, err := json.Marshal(issue)
	if err != nil {
		return err
	}
	return appendTo(d.issued(cluster), append(line, '\n'))
}

// ReadIssued returns the keyring's first credentials, and then each of that list once.
func (d Dir) ReadIssued(cluster ident.Cluster) (issues []Issue, _ error) {
	for role := creds.Node; role >= creds.ReadOnly; role-- {
		if first, err := creds.Load(d.Credential(role)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if err == nil && first.Cluster() == cluster {
			issues = append(issues, Describe(first.Identity(), ""))
		}
	}
	text, err := os.ReadFile(d.issued(cluster))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for lines := json.NewDecoder(bytes.NewReader(text)); lines.More(); {
		issues = append(issues, Issue{})
		if err := lines.Decode(&issues[len(issues)-1]); err != nil {
			return nil, fmt.Errorf("%s cannot be read from byte %d on: %w", d.issued(cluster), lines.InputOffset(), err)
		}
	}
	seen := map[string]int{}
	return slices.DeleteFunc(issues, func(i Issue) bool { seen[i.Serial]++; return seen[i.Serial] > 1 }), nil
}
