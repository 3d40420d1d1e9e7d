package wire_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// All that is outside the vendor's project has these in its names, its bytes, its extended attributes and its owner.
const (
	secretText  = "the butler did it"
	secretOwner = 0x5ec2e7ed
)

// unchecked are the fields in which a vendor may name any inode without being refused. Each is either dropped, or concerns
// only what the sender itself holds or expects.
var unchecked = strings.Fields("Surrendered Wrote Only Replaces Open Making Locked Doubted Finished Reads Beside Follow Unfollow Confirm Unwanted")

func noError[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// inodeFields returns the way to each inode's number in a type.
func inodeFields(t reflect.Type) (ways [][]string) {
	switch {
	case t == reflect.TypeFor[ident.Ino]():
		return [][]string{nil}
	case t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice:
		return inodeFields(t.Elem())
	case t.Kind() == reflect.Struct:
		for field := range t.Fields() {
			for _, way := range inodeFields(field.Type) {
				ways = append(ways, append([]string{field.Name}, way...))
			}
		}
	}
	return ways
}

// guess makes requests that would be answered if the field at the end of a way were not checked.
type guess struct {
	sender   ident.Client
	own      ident.Ino
	target   chunk.Name
	snapshot ident.Epoch
}

func (g guess) fill(v reflect.Value, name string, way []string, onWay bool) {
	byType := map[reflect.Type]any{reflect.TypeFor[ident.Client](): g.sender, reflect.TypeFor[ident.CacheID](): g.target.Cache, reflect.TypeFor[string](): secretText}
	byName := map[string]any{"Version": g.target.Version, "Length": len(secretText), "Count": 1, "Snapshot": g.snapshot, "Seq": time.Now().UnixNano(), "Inodes": true}
	switch {
	case v.Type() == reflect.TypeFor[ident.Ino]():
		v.SetUint(uint64(map[bool]ident.Ino{false: g.own, true: g.target.Ino}[onWay]))
	case byType[v.Type()] != nil:
		v.Set(reflect.ValueOf(byType[v.Type()]))
	case byName[name] != nil && reflect.ValueOf(byName[name]).CanConvert(v.Type()):
		v.Set(reflect.ValueOf(byName[name]).Convert(v.Type()))
	case v.Kind() == reflect.Pointer && onWay:
		v.Set(reflect.New(v.Type().Elem()))
		g.fill(v.Elem(), "", way, true)
	case v.Kind() == reflect.Slice && onWay:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		g.fill(v.Index(0), "", way, true)
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if onWay && field.Name == way[0] {
				g.fill(value, field.Name, way[1:], true)
			} else if value.CanSet() {
				g.fill(value, field.Name, nil, false)
			}
		}
	}
}

// isRefusal also accepts the answers of a node that has no say about an inode.
func isRefusal(err error, of ident.Ino) bool {
	return errors.Is(err, syscall.ESTALE) || wire.Is(err, wire.NotOwner) || wire.Is(err, wire.Invalid) && (of == 0 || of.Shard() != 0)
}

func takeSnapshot(ctx context.Context, cluster *simcluster.Cluster, name string) ident.Epoch {
	operator := cluster.Admin()
	noError(0, operator.CreateSnapshot(ctx, name, nil))
	return noError(operator.FindSnapshots(ctx, name))[0]
}

// tryEveryMethod has a vendor name each thing outside its project, in each field of each method, at each node.
func tryEveryMethod(t *testing.T) (breaches []string) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster := noError(simcluster.Up(ctx, simcluster.Options{Shards: 1}))
		defer cluster.Close()
		artist, projects := noError(cluster.Client(ctx, "artist", "a")), noError(cluster.Admin().Projects(ctx))
		defer projects.Close()
		create := func(dir ident.Ino, name string, kind, owner uint32) ident.Ino {
			return noError(artist.Create(ctx, fsop.User{UID: owner}, fsop.Create{Dir: dir, Name: name, Mode: kind | 0o777})).Ino
		}
		own, life := create(ident.Root, "own", syscall.S_IFDIR, 0), noError(cluster.Admin().Config(ctx)).CacheID
		targets := []chunk.Name{{Cache: life}, {Ino: ident.Root}, {Ino: ident.NewIno(7, 1)}}
		for _, name := range []string{"other project", secretText} {
			dir := create(ident.Root, name, syscall.S_IFDIR, secretOwner)
			file := artist.Open(create(dir, secretText, syscall.S_IFREG, secretOwner))
			noError(file.Write(ctx, fsop.User{}, []byte(secretText), 0))
			noError(0, artist.SetXattr(ctx, fsop.User{}, fsop.SetXattr{Ino: file.Ino(), Xattr: fsop.Xattr{Name: "user.plot", Value: []byte(secretText)}}))
			inode, _, err := artist.Stat(ctx, file.Ino())
			targets = append(targets, chunk.Name{Ino: dir}, chunk.Name{Cache: life, Ino: file.Ino(), Version: noError(inode, err).DataVersion})
		}
		noError(artist.Link(ctx, fsop.User{}, fsop.Link{Dir: own, Name: "older than both projects", Ino: targets[4].Ino}))
		create(own, secretText, syscall.S_IFREG, secretOwner)
		snapshots := []ident.Epoch{0, takeSnapshot(ctx, cluster, "before")}
		noError(0, artist.Remove(ctx, fsop.User{}, fsop.Remove{Dir: own, Name: secretText}))
		for _, name := range []string{"other project", "own"} {
			noError(projects.Create(ctx, name, func(project.Usage) {}))
		}
		snapshots = append(snapshots, takeSnapshot(ctx, cluster, "after"))
		credential := noError(cluster.Issue(creds.Identity{Name: "vendor", Role: creds.Client, Project: ident.Project(own)}))
		vendor := wire.NewClient(wire.ClientOptions{Network: cluster.Net.Host("vendor"), Credential: credential})
		defer vendor.Close()

		router := route.NewRouter(route.Options{Client: vendor, Seeds: cluster.Addrs(), Random: ident.NewRandom()})
		defer router.Close()
		noError(route.Call(ctx, router, vendor, fsop.PastList, 0, &fsop.PastRequest{Snapshot: snapshots[2], Ino: own}))

		try := func(addr string, method wire.Served, way []string, target chunk.Name, snapshot ident.Epoch) {
			req := reflect.New(method.Request)
			guess{vendor.ID(), own, target, snapshot}.fill(req.Elem(), "", way, way != nil)
			brief, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			reply, err := method.Call(brief, vendor, addr, req.Interface())
			excused := way == nil || method.Confined == wire.ByHandler || slices.ContainsFunc(way, func(name string) bool { return slices.Contains(unchecked, name) })
			excused = excused || target.Ino == 0 && (slices.Contains(way, "Into") || slices.Equal(way, []string{"Fix", "Folder"})) // These may be left out.
			switch {
			case bytes.Contains(reply, []byte(secretText)) || bytes.Contains(reply, binary.BigEndian.AppendUint32(nil, secretOwner)):
				breaches = append(breaches, method.Name+" tells a secret")
			case method.Confined == wire.Barred && !wire.Is(err, wire.Denied), method.Confined != wire.Barred && !excused && !isRefusal(err, target.Ino):
				breaches = append(breaches, fmt.Sprintf("%s gives %v for inode %d in %v", method.Name, err, target.Ino, way))
			}
		}
		for _, name := range cluster.Names(simcluster.AllNodes) {
			node := noError(cluster.Node(name))
			server := (*wire.Server)(reflect.ValueOf(node).Elem().FieldByName("parts").FieldByName("server").UnsafePointer())
			for _, method := range wire.AllServed(server) {
				for _, snapshot := range snapshots {
					try(node.Addr(), method, nil, chunk.Name{}, snapshot)
					for _, way := range inodeFields(method.Request) {
						for _, target := range targets {
							try(node.Addr(), method, way, target, snapshot)
						}
					}
				}
			}
		}
	})
	return breaches
}

func TestAProjectsCredentialGetsNothingFromOutsideIt(t *testing.T) {
	for _, breach := range slices.Compact(tryEveryMethod(t)) {
		t.Error(breach)
	}
	defer wire.RuleConfine.Omit()()
	breaches := tryEveryMethod(t)
	for method := range strings.FieldsSeq("lookup stat list chunks xattrs read read-fresh locate cache-read lease-pages past-stat past-lookup past-list past-xattrs past-chunks past-read watch") {
		if !slices.Contains(breaches, method+" tells a secret") {
			t.Errorf("even without the check, the test gets no secret from %s", method)
		}
	}
}

func TestACredentialEndsAtItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := noError(simcluster.Up(t.Context(), simcluster.Options{Shards: 1}))
		defer cluster.Close()
		options := fsclient.Options{
			Addrs: cluster.Addrs(), Network: cluster.Net.Host("vendor"), Clock: cluster.Clock("vendor"),
			Credential: noError(cluster.Issue(creds.Identity{Name: "vendor", Role: creds.Client, Expires: cluster.Clock("n0").Wall().Unix() + 60})),
		}
		vendor := noError(fsclient.Dial(t.Context(), options))
		defer vendor.Close()
		for _, step := range []struct {
			after time.Duration
			want  error
		}{{55 * time.Second, nil}, {5*time.Second + clock.LeaseTerm, syscall.EACCES}} {
			time.Sleep(step.after)
			if _, _, err := vendor.Stat(t.Context(), ident.Root); !errors.Is(err, step.want) {
				t.Errorf("stat gives %v, not %v", err, step.want)
			}
		}
		if _, err := fsclient.Dial(t.Context(), options); err == nil || !strings.Contains(err.Error(), `"vendor" expired at`) {
			t.Errorf("a new client gets %v", err)
		}
	})
}
