package wire

import (
	"context"
	"fmt"
	"reflect"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleConfine is what keeps a vendor out of the other shows.
var RuleConfine = rule.Declare("a request under a project's credential may name only that project's inodes")

// Confinement says how a method keeps the holder of a project's credential inside that project. A method that does not say
// is barred to such a caller.
type Confinement uint8

const (
	// Barred methods refuse such a caller.
	Barred Confinement = iota
	// ByInodes fails with ESTALE unless every ident.Ino in the request is in the project. The reply must tell only of those
	// inodes, and of the project's inodes in those folders. Tags make exceptions of a field. With `confine:"own"` it is
	// not checked, since it concerns only the sender's own leases or expectations. With `confine:"drop"` a slice loses the
	// elements that fail the check. With `confine:"optional"` it may be zero. With `confine:"handler"` the handler checks it.
	ByInodes
	// NoFiles methods name no inode, and tell nothing of any.
	NoFiles
	// ByHandler fails with ESTALE once the project has ended, and leaves the rest to the handler.
	ByHandler
	// ByInodesAtOnce is ByInodes for a method that waits for no change, since a change may be waiting for its caller.
	ByInodesAtOnce
)

// Leeway says how strictly a Membership is to answer.
type Leeway uint8

const (
	// Strict waits for any change that may take the inode out of the project.
	Strict Leeway = iota
	// AtOnce passes over such a change. Nothing else can happen to the inode until that is over.
	AtOnce
	// OrWas also admits an inode that has left the project, or whose project has ended.
	OrWas
)

// Membership reports whether an inode is in a project.
type Membership func(context.Context, ident.Project, ident.Ino, Leeway) (bool, error)

// A Holder is a ByInodes request that may do no more than keep, use or give up what its sender has been granted.
// It is then admitted though the project may have ended, since the grant could lapse while another shard is asked about that.
type Holder interface{ OnlyHolds() bool }

// Confine lets the server answer ByInodes and ByHandler methods for the holders of projects' credentials. Call it before Serve.
func (s *Server) Confine(isIn Membership) { s.isIn = isIn }

// Admit is the check of a ByHandler method. It fails with ESTALE unless the caller may see an inode of the given project.
func Admit(ctx context.Context, of ident.Project) error {
	if only := PeerOf(ctx).Identity.Project; only != 0 && only != of && RuleConfine.Kept() {
		return syscall.ESTALE
	}
	return nil
}

// checkLimits refuses a call that the credential does not reach, or that comes after its end.
func (s *Server) checkLimits(method *service, from creds.Identity) *Error {
	if from.Project != 0 && (method.confined == Barred || method.confined != NoFiles && s.isIn == nil) {
		return method.refuse(Denied, "is not open to credential %q, which is for one project", from.Name)
	}
	return s.checkExpiry(from)
}

func (s *Server) checkExpiry(from creds.Identity) *Error { return CheckExpiry(from, s.clock.Wall()) }

// CheckExpiry returns what a node says to a credential that has expired, or nil.
func CheckExpiry(from creds.Identity, now time.Time) *Error {
	if from.Expires == 0 || now.Unix() < from.Expires {
		return nil
	}
	return Errorf(Denied, "credential %q expired at %s: ask for a new one", from.Name, time.Unix(from.Expires, 0).UTC().Format(time.RFC3339))
}

// inodeCheck passes each inode in a value to admit, until that fails.
type inodeCheck = check[func(ident.Ino) error]

// confiner returns what checks a method's requests, or nil if they need no check here.
func (s *Server) confiner(method string, confined Confinement, request reflect.Type) func(context.Context, ident.Project, reflect.Value) error {
	switch confined {
	case Barred:
		return nil
	case ByHandler:
		return func(ctx context.Context, id ident.Project, _ reflect.Value) error {
			return s.admit(ctx, id, id.Top(), Strict)
		}
	case ByInodes, ByInodesAtOnce, NoFiles:
	}
	check := checkOfInodes(request)
	if (check == nil) != (confined == NoFiles) {
		panic(fmt.Sprintf("wire: method %q must be confined ByInodes exactly if its request names one", method))
	} else if check == nil {
		return nil
	}
	return func(ctx context.Context, id ident.Project, req reflect.Value) error {
		leeway := Strict
		if holder, is := reflect.TypeAssert[Holder](req.Addr()); is && holder.OnlyHolds() {
			leeway = OrWas
		} else if confined == ByInodesAtOnce {
			leeway = AtOnce
		}
		return check(req, func(ino ident.Ino) error { return s.admit(ctx, id, ino, leeway) })
	}
}

func (s *Server) admit(ctx context.Context, id ident.Project, ino ident.Ino, leeway Leeway) error {
	in, err := s.isIn(ctx, id, ino, leeway)
	if err == nil && !in && RuleConfine.Kept() {
		return syscall.ESTALE
	}
	return err
}

// checkOfInodes returns the check for values of a type, or nil if they can hold no inode. It goes by type, so that no field
// which is added to a request can be left out.
func checkOfInodes(t reflect.Type) inodeCheck {
	if t == reflect.TypeFor[ident.Ino]() {
		return func(v reflect.Value, admit func(ident.Ino) error) error { return admit(ident.Ino(v.Uint())) }
	}
	return checkOfParts(t, checkOfInodes, func(field reflect.StructField) inodeCheck {
		switch field.Tag.Get("confine") {
		case "own", "handler":
			return nil
		case "optional":
			check := checkOfInodes(field.Type)
			return func(v reflect.Value, admit func(ident.Ino) error) error {
				if v.IsZero() {
					return nil
				}
				return check(v, admit)
			}
		case "drop":
			return dropping(checkOfInodes(field.Type.Elem()))
		}
		return checkOfInodes(field.Type)
	})
}

func dropping(check inodeCheck) inodeCheck {
	return func(v reflect.Value, admit func(ident.Ino) error) error {
		kept := 0
		for _, element := range v.Seq2() {
			if err := check(element, admit); err == nil {
				v.Index(kept).Set(element)
				kept++
			} else if err != syscall.ESTALE { //nolint:errorlint // the refusal is returned bare
				return err
			}
		}
		v.SetLen(kept)
		return nil
	}
}
