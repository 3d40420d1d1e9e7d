package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// holder is the part of an identity that a new credential changes.
type holder struct {
	// Credential is the first one. It is saved as a Replacement, so that release 0.5.0 refuses to take over: that knows neither
	// a chain's receipts nor another credential.
	Credential  []byte
	Replacement []byte
	FirstSerial uint64 // is set once the first one has been replaced
}

func (h *holder) pem() []byte {
	if h.Replacement != nil {
		return h.Replacement
	}
	return h.Credential
}

// replacer gives a mount another credential. It leaves that in the identity, and asks for a planned restart, so one process
// only ever has one credential, and the keeper needs to know nothing. After a crash in between, the successor has it too.
type replacer struct {
	state *State
	mark  string // is Options.MarkReplaced
	turn  sync.Mutex
}

// replace ends this process if it works, and otherwise leaves the identity as it was.
func (r *replacer) replace(ctx context.Context, own holder, pem []byte) error {
	old, oldErr := creds.Parse(own.pem())
	next, err := creds.Parse(pem)
	if err = cmp.Or(oldErr, err); err != nil {
		return err
	}
	if err := checkReplacement(old, next); err != nil {
		return err
	}
	r.turn.Lock()
	defer r.turn.Unlock()
	if err := r.state.tryCluster(ctx, next); err != nil {
		return fmt.Errorf("trying the new credential: %w", err)
	}
	if r.mark != "" {
		if err := os.WriteFile(r.mark, nil, 0o600); err != nil {
			return err
		}
	}
	replaced := holder{Replacement: pem, FirstSerial: cmp.Or(own.FirstSerial, old.Identity().Serial)}
	if err := r.state.changeIdentity(func(id *identity) { id.holder = replaced }); err != nil {
		return err
	}
	refusal := r.state.link.Restart(ctx)
	return errors.Join(refusal, r.state.changeIdentity(func(id *identity) { id.holder = own }))
}

// checkReplacement refuses a credential under which programs would see another tree, or have other rights.
func checkReplacement(old, next *creds.Credential) error {
	const cure = "issue one like the mount's, or unmount and mount again"
	was, is := old.Identity(), next.Identity()
	switch {
	case next.Cluster() != old.Cluster():
		return fmt.Errorf("the new credential is for cluster %v, and the mount shows cluster %v: issue one with that cluster's authority", next.Cluster(), old.Cluster())
	case is.Role != was.Role:
		return fmt.Errorf("the new credential has the role %v, and the mount's has %v: %s", is.Role, was.Role, cure)
	case is.Project != was.Project:
		return errors.New("the new credential and the mount's differ in their --project: " + cure)
	case is.SquashRoot != was.SquashRoot:
		return errors.New("the new credential and the mount's differ in --squash-root: " + cure)
	}
	if expired := wire.CheckExpiry(is, time.Now()); expired != nil {
		return expired
	}
	return nil
}
