package wire_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// Every request is held to its method's role, and below Admin may name no client but its sender. The rules here say
// what else a method takes on trust, and why that is safe. A node's credential is trusted with everything, so the
// methods that need one have no rule of their own.
var trust = []struct{ role, methods, rule string }{
	{"ReadOnly", "table cache-ping echo hello", "Nothing: they tell where nodes are, or that they are up."},
	{"ReadOnly", "vouch", "The address must be a node's. That the sender cannot reach it is only reported."},
	{"ReadOnly", "timed-echo", "The times that it reports. Its slow calls are only shown, under its own name. With enough names it could have up to a third of the nodes relieved."},
	{"ReadOnly", "lookup stat list chunks xattrs read read-fresh read-near locate lease-pages lease-size lease-owners",
		"That the user may read, which only the client's machine checks. A lease is the sender's own, and delays a change by one term at most."},
	{"ReadOnly", "snapshots past-stat past-lookup past-list past-xattrs past-chunks past-read", "That the user may read, by the permissions in the snapshot."},
	{"Admin", "create-snapshot delete-snapshots schedule-snapshots snapshot-holdings diff-inodes diff-names past-names pin-checkpoint note-backup", "An operator may take, compare, back up and delete snapshots."},
	{"ReadOnly", "lease-run check-not-run check-not-written", "That the sender runs the file, which keeps writers from opening it as a reader's program does on a local disk."},
	{"Client", "begin-writing lease-writing await-followers", "That the sender has the file open for writing, which keeps others from starting it, or has moved the folder."},
	{"ReadOnly", "cache-read cache-load", "The same. The node asks the owner where the chunk is, and what the reader says of its spread affects only placement."},
	{"ReadOnly", "site-read site-load site-has", "As for cache-read. A wrong length fails only the sender's own call."},
	{"ReadOnly", "may-serve", "Nothing. It tells whether a client is shut out, and whether an inode that the sender may see is in a project."},
	{"ReadOnly", "cache-recheck", "Nothing: the node drops its copy only if that fails its own check."},
	{"ReadOnly", "lease-poll lease-confirm lease-renew lease-leave lease-rest", "That the sender has dropped what it says. A lie costs only its own reads and open files."},
	{"ReadOnly", "lease-give-back", "Nothing. It revokes only leases that the sender has, and no change waits for that."},
	{"ReadOnly", "lease-relay", "The heartbeats are the sender's own, and go only to nodes."},
	{"ReadOnly", "keep", "That the sender has the files open, which keeps only those that exist and are unlinked. It renews only its own locks."},
	{"ReadOnly", "test-lock own-locks watch-locks", "Nothing. A lock is broken only if the owner itself finds its holder silent."},
	{"ReadOnly", "report-jobs", "What it says of its programs, which is only shown, under its own name."},
	{"ReadOnly", "watch await-watch", "That the user may read. The watch is the sender's own, and delays no change. One client can take all of a node's room for watches."},
	{"ReadOnly", "space", "Nothing: however many ask, the shards are surveyed once a second."},
	{"ReadOnly", "inquire", "The ticket is the sender's own. A withdrawal waits for room in the journal, as a change does."},
	{"ReadOnly", "change",
		"It has one operation, and under a read-only credential only a shared lock. The user is believed, as is a check at open or by the " +
			"kernel, except that a squashed credential gets nothing that only root or root's group could. " +
			"So is that an inode whose attributes are fixed lies in an immutable folder, and that no job looks for a tree that is dismantled."},
	{"Client", "write write-at-end write-back", "As for change. The bytes must match their checksum, and a write-back needs the sender's own open lease."},
	{"ReadOnly", "preload", "Nothing. It fills caches, within the budget of prefetches."},
	{"Client", "put", "As for write. The inode beside which a file is made only picks a shard."},
	{"Client", "tree-job", "The user, as for change, and that it could reach the folders. Whoever knows a job's random number may call it off."},
	{"Client", "renew-writes release-writes abandon-writes lose-writes plead", "The lease is the sender's own."},
	{"Client", "check-drafts", "That the sender wrote the files at those positions. If a salvage has lost those, a lie keeps the files from being renamed until they are written."},
	{"ReadOnly", "store-immutable", "Nothing. The owner flushes only for an immutable inode that the bucket lacks."},
	{"Client", "store-changes", "Nothing. The owner flushes only for a change that the bucket lacks, as it does for a clone."},
	{"Client", "arrivals", "That the user may list the folder."},
	{"Client", "testify", "That the sender saw the position committed. If the log lacks it, a lie makes the shard wait for a salvage."},
	{"Admin", "identify witness fetch-config reread-config survey observe slow-calls flush ship-events audit-shard audit-page audit-names audit-inode audit-publications audit-version last-salvage audit-journal journal.Inspect journal.Extract",
		"An operator may read everything, and have the nodes do their usual work sooner."},
	{"Admin", "sum-usage adopt-folder relist-all tag set-quota change-policy", "An operator may see the usage, make projects, limit them and set the tree's policy."},
	{"Admin", "ask finalize repair lost-and-found", "An operator may drain, stop, evict, revoke, finalize and repair. The planner and the owners check each against their own state."},
}

// declaredMethods returns the role of each method, by name, and the clients' methods that do not say how they are confined.
// It reads the source, since most methods are not exported.
func declaredMethods(t *testing.T, module fs.FS) (roles map[string]string, unconfined []string) {
	roles = map[string]string{}
	err := fs.WalkDir(module, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(module, name)
		if err != nil || !strings.Contains(string(source), "Method[") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if literal, is := node.(*ast.CompositeLit); is && literal.Type != nil && strings.HasPrefix(types.ExprString(literal.Type), "wire.Method[") {
				fields := map[string]string{}
				for _, element := range literal.Elts {
					field := element.(*ast.KeyValueExpr)
					fields[types.ExprString(field.Key)] = types.ExprString(field.Value)
				}
				method := strings.Trim(fields["Name"], `"`)
				if _, twice := roles[method]; twice {
					t.Errorf("two methods are named %q", method)
				}
				if role := fields["Role"]; fields["Confined"] == "" && (role == "creds.ReadOnly" || role == "creds.Client") {
					unconfined = append(unconfined, method)
				}
				roles[method] = strings.TrimPrefix(fields["Role"], "creds.")
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return roles, unconfined
}

func withoutRule(declared map[string]string) (methods []string) {
	for method, role := range declared {
		stated := role == "Node"
		for _, entry := range trust {
			stated = stated || entry.role == role && entry.rule != "" && slices.Contains(strings.Fields(entry.methods), method)
		}
		if !stated {
			methods = append(methods, fmt.Sprintf("%s (%s)", method, role))
		}
	}
	slices.Sort(methods)
	return methods
}

func TestEveryMethodSaysWhatItTakesOnTrust(t *testing.T) {
	declared, unconfined := declaredMethods(t, os.DirFS("../.."))
	for _, method := range unconfined {
		t.Errorf("%s does not say how it is Confined to a project", method)
	}
	for _, method := range withoutRule(declared) {
		t.Errorf("no rule says what %s takes on trust", method)
	}
	for _, entry := range trust {
		for method := range strings.FieldsSeq(entry.methods) {
			if declared[method] != entry.role {
				t.Errorf("there is no method %s for the role %s", method, entry.role)
			}
		}
	}

	example, unconfined := declaredMethods(t, fstest.MapFS{"a/a.go": {Data: []byte(`package a
		var _ = wire.Method[A, B]{Name: "stat", Role: creds.ReadOnly, Confined: wire.ByInodes}
		var _ = wire.Method[A, B]{Name: "new", Role: creds.Client}
		var _ = wire.Method[A, B]{Name: "write", Role: creds.ReadOnly}
		var _ = wire.Method[A, B]{Name: "open"}`)}})
	if !slices.Equal(unconfined, []string{"new", "write"}) {
		t.Errorf("in the example the unconfined methods are %v", unconfined)
	}
	if got := withoutRule(example); !slices.Equal(got, []string{"new (Client)", "open ()", "write (ReadOnly)"}) {
		t.Errorf("in the example the methods without a rule are %v", got)
	}
}
