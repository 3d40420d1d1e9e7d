// Package keyring is the folder that holds a cluster's authority and its first credentials, one for each role.
package keyring

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Dir is the path of a keyring.
type Dir string

// Authority returns the path of the file from which credentials are issued.
func (d Dir) Authority() string { return filepath.Join(string(d), "authority.pem") }

// Credential returns the path of the role's first credential.
func (d Dir) Credential(role creds.Role) string {
	return filepath.Join(string(d), role.String()+".pem")
}

// Format makes a file system in the bucket and fills the keyring, or finishes whatever part of that is missing. Zero
// shards means the default, or as many as there are.
//
// The authority is saved before the bucket is written, and the credentials after. So no file system is ever without
// an authority, and a keyring with credentials has had its file system: it never gets a second one, which the journals
// of the first could not be told from.
func (d Dir) Format(ctx context.Context, b bucket.Bucket, shards int) (ident.Cluster, error) {
	return d.FormatAt(ctx, b, shards, level.Current)
}

// FormatAt is Format at a level, as in config.Store.FormatAt.
func (d Dir) FormatAt(ctx context.Context, b bucket.Bucket, shards int, at level.Level) (ident.Cluster, error) {
	existing, err := admin.Config(ctx, b)
	formatted := err == nil
	if !formatted && !errors.Is(err, config.ErrUnformatted) {
		return 0, err
	}
	authority, err := creds.LoadAuthority(d.Authority())
	switch {
	case errors.Is(err, fs.ErrNotExist) && formatted:
		return 0, fmt.Errorf("%w, and %s is missing: use the folder of credentials that was made with it, "+
			"or another bucket or prefix", config.ErrFormatted, d.Authority())
	case errors.Is(err, fs.ErrNotExist):
		if authority, err = d.found(); err != nil {
			return 0, err
		}
	case err != nil:
		return 0, err
	case formatted && existing.Cluster != authority.Cluster():
		return 0, fmt.Errorf("the bucket holds cluster %v, but %s is from cluster %v: use the folder that was made with this bucket",
			existing.Cluster, d, authority.Cluster())
	case !formatted && d.hasAny():
		return 0, fmt.Errorf("%s is from cluster %v, which is not in this bucket: check the bucket, or name an empty folder",
			d, authority.Cluster())
	}
	if !formatted || shards != 0 {
		if err := admin.FormatAt(ctx, b, authority.Cluster(), shards, at); err != nil {
			return 0, err
		}
	}
	return authority.Cluster(), d.fill(authority)
}

func (d Dir) found() (*creds.Authority, error) {
	if d.hasAny() {
		return nil, fmt.Errorf("%s holds another cluster's credentials: name an empty folder", d)
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	authority, err := creds.NewAuthority(ident.Mint[ident.Cluster](ident.NewRandom()))
	if err != nil {
		return nil, err
	}
	if err = authority.Save(d.Authority()); errors.Is(err, fs.ErrExist) { // another command was first
		return creds.LoadAuthority(d.Authority())
	}
	return authority, err
}

func (d Dir) has(role creds.Role) bool {
	_, err := os.Stat(d.Credential(role))
	return err == nil
}

// hasAny reports whether the folder has a credential of any role. An operator's own folder often has only some.
func (d Dir) hasAny() bool {
	return slices.ContainsFunc([]creds.Role{creds.ReadOnly, creds.Client, creds.Admin, creds.Node}, d.has)
}

func (d Dir) fill(authority *creds.Authority) error {
	for role := creds.Node; role >= creds.ReadOnly; role-- {
		if err := issueIfMissing(authority, creds.Identity{Name: role.String(), Role: role}, d.Credential(role)); err != nil {
			return err
		}
	}
	return nil
}

// ForSiteCache returns the path of a site cache's credential, which it issues at first.
func (d Dir) ForSiteCache() (string, error) {
	authority, err := creds.LoadAuthority(d.Authority())
	if err != nil {
		return "", err
	}
	path := filepath.Join(string(d), creds.CacheRole+".pem")
	return path, issueIfMissing(authority, creds.Identity{Name: creds.CacheRole, Role: creds.ReadOnly, SiteCache: true}, path)
}

func issueIfMissing(authority *creds.Authority, holder creds.Identity, path string) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	credential, err := authority.Issue(holder)
	if err != nil {
		return err
	}
	if err := credential.Save(path); !errors.Is(err, fs.ErrExist) { // or else another command was first
		return err
	}
	return nil
}
