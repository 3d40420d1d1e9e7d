package fsclient_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestAnIdleWorkstationKeepsItsLeasesWhileTheFarmChangesItsFiles(t *testing.T) {
	for _, roundTrip := range []time.Duration{120 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			withPair(t, func(ctx context.Context, p pair) {
				tools := p.mkdir(ctx, ident.Root, "tools")
				for i := range 80 {
					p.put(ctx, tools, fmt.Sprint(i), "code")
				}
				office := p.mountAt(ctx, roundTrip)
				time.Sleep(20 * roundTrip)
				statAll := func() (files []ident.Ino) {
					for i := range 80 {
						_, inode := follow(ctx, office, "tools", fmt.Sprint(i))
						files = append(files, inode.Ino)
					}
					return files
				}
				statAll()
				for _, file := range statAll() {
					must(p.a.SetAttr(ctx, root, fsop.SetAttr{Ino: file, Mode: new(uint32(0o600))}))
				}
				time.Sleep(5 * time.Second)
				follow(ctx, office, "tools", "0")
				began := time.Now()
				if follow(ctx, office, "tools", "0"); time.Since(began) >= roundTrip {
					t.Errorf("a second look at a file takes %v", time.Since(began))
				}
			})
		})
	}
}
