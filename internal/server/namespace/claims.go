package namespace

import (
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// A file is in one project, though hard links from before an adoption can give it names in several. Each of the others has a
// claim on it, and the file goes to one of them once it has left its own project, or that has ended.

type claim struct {
	holder ident.Project
	ino    ident.Ino
	heir   ident.Project
}

func (c claim) key() string { return key(classClaim, uint64(c.holder), uint64(c.ino), uint64(c.heir)) }

func parseClaim(key string) claim {
	return claim{ident.Project(number(key, 0)), ident.Ino(number(key, 1)), ident.Project(number(key, 2))}
}

// join tags an inode that is in no project, and claims a file that is in another. name is one that it has in the project,
// or zero. It reports whether the caller must store the inode.
func (t *Txn) join(node *inode, id ident.Project, name project.NameID) (changed bool) {
	if node.Project != 0 {
		return t.noteName(node, id, name, t.addClaim(node, id))
	}
	t.tag(node, id)
	t.noteName(node, id, name, true)
	return true
}

// addClaim reports whether the claim is a new one.
func (t *Txn) addClaim(node *inode, heir ident.Project) bool {
	return node.Project != heir && !node.IsDir() && t.putClaim(claim{node.Project, node.Ino, heir})
}

func (t *Txn) putClaim(c claim) (isNew bool) {
	raw, err := t.Map.Get(c.key())
	if t.fail(err); raw == nil {
		t.draft.set(c.key(), marker)
		t.Summary.Claims++
	}
	return raw == nil
}

func (t *Txn) claimsOn(node *inode) (claims []claim) {
	if t.Summary.Claims > 0 {
		t.fail(t.Map.Scan(claim{node.Project, node.Ino, 0}.key(), claim{node.Project, node.Ino + 1, 0}.key(), func(key string, _ []byte) bool {
			claims = append(claims, parseClaim(key))
			return true
		}))
	}
	return claims
}

// vacateClaims makes the claims on a file due, since that is leaving its project. To pass it on in the same record would let
// the heir's quota refuse a removal.
func (t *Txn) vacateClaims(node *inode) {
	for _, c := range t.claimsOn(node) {
		t.delete(c.key())
		t.Summary.Claims--
		t.putClaim(claim{vacated, c.ino, c.heir})
	}
}

// HasEnded reports whether a project's top folder is gone. That is for good.
func (v View) HasEnded(id ident.Project) (bool, error) {
	top, _, err := get[inode](v.Map, inodeKey(id.Top()))
	return top.Nlink == 0 || top.Project != id, err
}

// NextClaimed returns the first project after one that has files on which others have claims, or zero.
func (v View) NextClaimed(after ident.Project) (holder ident.Project, _ error) {
	err := v.Map.Scan(key(classClaim, uint64(after)+1), key(classClaim+1), func(key string, _ []byte) bool {
		holder = parseClaim(key).holder
		return false
	})
	return holder, err
}

// Bequeath settles a batch of the claims on the files of a project that has ended, and returns the heir of each. There
// may be more unless it returns none.
func (t *Txn) Bequeath(ended ident.Project) (heirs []ident.Project, _ error) {
	var claims []claim
	err := t.Map.Scan(key(classClaim, uint64(ended)), key(classClaim, uint64(ended)+1), func(key string, _ []byte) bool {
		claims = append(claims, parseClaim(key))
		return !batchSize.Reached(len(claims))
	})
	if err == nil {
		err = t.preload(len(claims), func(i int) error { _, err := t.Map.Get(string(inodeKey(claims[i].ino))); return err })
	}
	for i := 0; err == nil && i < len(claims); i++ {
		node, err := t.inode(fsop.AttrKey(claims[i].ino))
		if _, held := errors.AsType[*HeldError](err); held && i > 0 || t.draft.bytes > mostTaggedBytes { // All at once, they might never be free.
			break
		} else if err != nil && !errors.Is(err, syscall.ESTALE) {
			return nil, err
		}
		t.delete(claims[i].key())
		heirs = append(heirs, claims[i].heir)
		if t.Summary.Claims--; node.Project == ended {
			node.Project = 0
		}
		switch heir := claims[i].heir; {
		case node.Nlink == 0 || node.hasLeft(heir):
		case node.Project != 0:
			t.addClaim(&node, heir)
		default:
			t.tag(&node, heir)
			t.putInode(&node)
		}
	}
	return heirs, err
}
