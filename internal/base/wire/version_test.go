package wire_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

func TestEachNodeOfATunnelHasItsOwnVersion(t *testing.T) {
	for _, old := range [][]string{{}, {"n"}, {"via"}, {"n", "via"}} {
		t.Run(fmt.Sprint(old), func(t *testing.T) {
			simulate(t, func(f *fixture) {
				client := wire.NewClient(wire.ClientOptions{
					Network: f.Net.Host("worker"), Credential: f.Credential("worker", creds.Client), Name: "a worker:1", Build: wire.Build{Release: "9 & 9"},
				})
				defer client.Close()
				via, want := f.detour(client, "worker", anyAddr), "9 & 9"
				if slices.Contains(old, "via") {
					wire.SpeakVersion(via.Server, level.Previous)
				}
				if slices.Contains(old, "n") {
					wire.SpeakVersion(f.node.Server, level.Previous)
				}
				if err := f.echo(client); err != nil {
					f.Fatal(err)
				}
				if got := f.node.Server.Builds(); len(got) != 1 || got[0].Release != want || got[0].Clients != 1 {
					f.Errorf("the far end counts %+v, want one client of %q", got, want)
				}
				client.Close()
				f.wantHanging(0)
				if got := f.node.Server.Builds(); len(got) > 0 {
					f.Errorf("the node still counts %+v", got)
				}
			})
		})
	}
}

func TestAFinalizedClientLeavesAnOldNode(t *testing.T) {
	const from, to = level.Previous, level.Current
	simulate(t, func(f *fixture) {
		wire.SpeakVersion(f.node.Server, from)
		f.mustEcho()
		f.client.SetLevel(from)
		f.mustEcho()
		f.client.SetLevel(to)
		for range 2 { // on the connection that it had, and on a new one
			f.wantCode(f.echo(f.client), wire.Unreachable, "previous release")
			synctest.Wait()
		}
	})
}

func TestAClientOutlivesTheNextUpgrade(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.mustEcho()
		f.client.SetLevel(level.Current + 1)
		f.mustEcho()
	})
}

func TestAClientHearsOfNoLevelAboveItsVersion(t *testing.T) {
	simulate(t, func(f *fixture) {
		wire.SpeakVersion(f.node.Server, level.Previous) // so that the client falls back to it
		node := route.NewRouter(route.Options{Client: f.node.Peers, Random: ident.SeededRandom(1)})
		defer node.Close()
		node.Serve(f.node.Server)
		node.Update(route.FromConfig(&config.Config{Epoch: 1, Offered: level.Current, Nodes: []config.Node{{Addr: f.node.Addr}}}))
		client := route.NewRouter(route.Options{Client: f.client, Seeds: []string{f.node.Addr}, Random: ident.SeededRandom(2)})
		defer client.Close()
		if err := client.Ready(f.Context()); err != nil || client.Table().Level != level.Previous {
			f.Errorf("the client has level %v: %v", client.Table().Level, err)
		}
		f.mustEcho()
	})
}

// answered reports whether the next frame is a reply, and not an error.
func (p *rawPeer) answered() bool {
	header := p.read(27)
	p.read(int(binary.LittleEndian.Uint32(header[11:])))
	return header[0] == 2
}

func TestAFinalizedNodeAnswersOnlyTheMountsOfThePreviousRelease(t *testing.T) {
	const from, to = level.Previous, level.Current
	simulate(t, func(f *fixture) {
		previousVersion := byte(from)
		f.node.Server.SetLevel(from)
		survey, proceed := wire.Method[text, text]{ID: 9, Name: "survey", Role: creds.Admin}, make(chan struct{})
		survey.Handle(f.node.Server, func(context.Context, creds.Identity, *text, []byte) (*text, [][]byte, error) {
			<-proceed
			return nil, nil, nil
		})
		operator := f.rawPeer(f.Credential("operator", creds.Admin), previousVersion)
		node := f.greetAs(f.Credential("old", creds.Node), previousVersion, "token@1f ")
		if node.mustSend(echo.ID, 1, zeroText, 0); !node.answered() {
			f.Fatal("an old node is refused before the upgrade is finalized")
		}
		operator.mustSend(survey.ID, 1, zeroText, 0)
		f.wantHanging(0)

		f.node.Server.SetLevel(to)
		close(proceed)
		const cure = "install the release"
		f.wantCode(operator.readError(), wire.Invalid, cure) // though its call had begun
		operator.mustSend(fail.ID, 2, zeroText, 0)
		if err := operator.readError(); !wire.OtherVersion(err) {
			f.Errorf("an old command is told %v", err)
		}
		if _, err := node.conn.Read(make([]byte, 1)); err == nil {
			f.Error("an old node keeps its connection")
		}
		f.wantCode(f.greetAs(f.Credential("late", creds.Node), previousVersion, "token@2f ").refusal, wire.Invalid, cure)

		if refusal := f.greetAs(f.Credential("new", creds.Node), byte(to), "token@3f ").refusal; refusal != nil {
			f.Errorf("a node of the cluster's level is told %v", refusal)
		}
		for _, role := range []creds.Role{creds.ReadOnly, creds.Client, creds.Admin, creds.Node} {
			mount := f.rawPeer(f.Credential("mount", role), previousVersion)
			if mount.mustSend(echo.ID, 1, zeroText, 0); !mount.answered() {
				f.Errorf("an old mount with the role %v is refused", role)
			}
		}
	})
}

func TestAReleaseBeforeThePreviousIsToldTheStep(t *testing.T) {
	for version := level.Level(1); version < level.Previous; version++ {
		simulate(t, func(f *fixture) {
			f.wantCode(f.rawPeer(f.Credential("older", creds.Client), byte(version)).refusal, wire.Invalid, "send SIGUSR1")
			wire.SpeakVersion(f.node.Server, version)
			if err := f.echo(f.client); !wire.OtherVersion(err) || !strings.Contains(err.Error(), level.ErrOutdated.Error()) {
				f.Errorf("a call to a node of version %d gives %v", uint8(version), err)
			}
		})
	}
}

func TestAnOutdatedWorkerGetsItsEchoesAndNothingElse(t *testing.T) {
	for version, greeting := range map[byte]string{3: "token worker:1", 4: "token release=0.4.0 worker:1"} {
		simulate(t, func(f *fixture) {
			router := route.NewRouter(route.Options{Client: f.node.Peers, Random: ident.SeededRandom(1)})
			defer router.Close()
			router.Serve(f.node.Server)
			worker := f.greetAs(f.Credential("older", creds.Client), version, greeting)
			if worker.refusal != nil {
				f.Fatalf("version %d cannot connect: %v", version, worker.refusal)
			}
			const routeEcho, hello, timedEcho = 101, 102, 104
			empty, _ := (&wire.Empty{}).MarshalMsg(nil)
			for method, request := range map[wire.MethodID][]byte{routeEcho: empty, hello: empty, timedEcho: msgp.AppendArrayHeader(nil, 0)} {
				if worker.mustSend(method, uint64(method), request, 0); !worker.answered() {
					f.Errorf("version %d is refused method %d", version, method)
				}
			}
			worker.mustSend(echo.ID, 4, zeroText, 0) // This is an ordinary method.
			f.wantCode(worker.readError(), wire.Invalid, "send SIGUSR1")
			if got, want := f.node.Server.Builds(), fmt.Sprintf("0.%d.0", version); len(got) != 1 || got[0].Release != want {
				f.Errorf("the node counts %+v, want one client of %s", got, want)
			}
			for _, other := range []string{">n:1 " + greeting, strings.Replace(greeting, "token", "token@1f", 1), strings.TrimSuffix(greeting, "worker:1")} {
				f.wantCode(f.greetAs(f.Credential("other", creds.Node), version, other).refusal, wire.Invalid, "needs release")
			}
		})
	}
}
