package keyring

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/ops/restore"
)

// Restore makes a new tree from a backup and fills the keyring, or finishes whatever part of that is missing.
// As in Format, the authority is saved before the tree exists, and the credentials after.
func (d Dir) Restore(ctx context.Context, o restore.Options) (*restore.Plan, error) {
	foreign := fmt.Errorf("%s holds another cluster's credentials, and %w: give --creds an empty folder", d, restore.ErrForeignAuthority)
	authority, err := creds.LoadAuthority(d.Authority())
	if err == nil {
		o.Cluster = authority.Cluster()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if d.hasAny() {
		return nil, foreign
	}
	plan, err := o.Examine(ctx)
	if errors.Is(err, restore.ErrForeignAuthority) {
		return nil, foreign
	} else if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	if err := plan.Claim(ctx); err != nil {
		return nil, err
	}
	if authority == nil {
		if authority, err = creds.NewAuthority(plan.Cluster); err != nil {
			return nil, err
		}
		if err := authority.Save(d.Authority()); err != nil {
			return nil, err
		}
	}
	if err := plan.Apply(ctx); err != nil {
		return nil, err
	}
	return plan, d.fill(authority)
}
