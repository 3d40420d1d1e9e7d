package namespace

import (
	"fmt"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The record that answers a change also stores its event, which stays until the audit log in the bucket has it. So no crash can
// keep the one and lose the other.

// IsAudited reports whether a change is a removal, a rename or a change of rights.
func IsAudited(c *fsop.Change) bool {
	set := c.SetAttr
	return c.Remove != nil || c.Rename != nil || c.SetXattr != nil && fsop.IsACLName(c.SetXattr.Name) ||
		c.Link != nil && c.Link.Replaces != 0 || set != nil && (set.Mode != nil || set.UID != nil || set.GID != nil || set.Xattrs != nil)
}

// noteEvent follows a change that has succeeded. plan is nil unless it is one of names.
func (t *Txn) noteEvent(req *Request, plan *Plan) {
	if req.By == nil {
		return
	}
	e := &event.Event{Time: time.Unix(0, int64(t.now)), Actor: *req.By, User: &req.User.UID, Shard: t.shard, Pos: t.pos}
	switch {
	case plan == nil:
		t.describeRights(req, e)
	case req.Remove != nil:
		e.Op, e.From = event.Remove, event.Place{Dir: req.Remove.Dir, Name: event.Text(req.Remove.Name)}
	case req.Link != nil:
		e.Op, e.From, e.Detail = event.Remove, event.Place{Dir: req.Link.Dir, Name: event.Text(req.Link.Name)}, "replaced by another file"
	default:
		r := req.Rename
		e.Op, e.From, e.To = event.Rename, event.Place{Dir: r.Dir, Name: event.Text(r.Name)}, event.Place{Dir: r.NewDir, Name: event.Text(r.NewName)}
		if r.Exchange {
			e.Op = event.Exchange
		}
	}
	if plan != nil {
		lost := plan.takes(e.From)
		e.Ino, e.IsDir, e.Other = lost.Ino, lost.Type == syscall.S_IFDIR, plan.takes(e.To).Ino
	}
	if e.Ino != 0 { // a rename may do nothing
		t.put(key(classEvent, uint64(t.pos)), e)
		t.Summary.Events++
	}
}

// takes returns the entry from which a plan takes a name, if any.
func (p *Plan) takes(name event.Place) fsop.Entry {
	for _, step := range p.Steps {
		if step.Entry != nil && step.Ino == name.Dir && step.Entry.Name == string(name.Name) && !step.Entry.onlyConfirms() {
			return step.Entry.Was
		}
	}
	return fsop.Entry{}
}

func (t *Txn) describeRights(req *Request, e *event.Event) {
	node, _, err := get[inode](t.Map, inodeKey(req.Subject()))
	t.fail(err)
	e.Ino, e.IsDir, e.From.Dir = node.Ino, node.IsDir(), node.Folder
	detail := fmt.Sprintf("mode %04o, owner %d:%d", node.Mode&permissionBits, node.UID, node.GID)
	setsACLs := req.SetXattr != nil || req.SetAttr.Xattrs != nil
	if setsACLs {
		detail = fmt.Sprintf("%s, ACL %v, default ACL %v", detail, node.ACL, node.DefaultACL)
	}
	switch {
	case req.SetAttr != nil && (req.SetAttr.UID != nil || req.SetAttr.GID != nil):
		e.Op = event.Chown
	case setsACLs:
		e.Op = event.SetACL
	default:
		e.Op = event.Chmod
	}
	e.Detail = event.Text(detail)
}

// Events returns the oldest batch of the shard's events, and whether there are more.
func (t *Txn) Events() (events []event.Event, more bool, err error) {
	if t.Summary.Events > 0 {
		err = each(t.Map, key(classEvent, uint64(t.Summary.EventsFrom)), key(classEvent+1), func(_ string, e event.Event) bool {
			events = append(events, e)
			return !batchSize.Reached(len(events)) && int64(len(events)) < t.Summary.Events
		})
	}
	return events, int64(len(events)) < t.Summary.Events, err
}

// DropEvents drops a batch that Events has returned, once the bucket has it.
func (t *Txn) DropEvents(events []event.Event) {
	for _, e := range events {
		if e.Pos >= t.Summary.EventsFrom {
			t.delete(key(classEvent, uint64(e.Pos)))
			t.Summary.Events, t.Summary.EventsFrom = t.Summary.Events-1, e.Pos+1
		}
	}
}
