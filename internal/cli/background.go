package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/walk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// backgroundClient is how a command that goes through a whole tree reaches it.
type backgroundClient struct {
	client     *fsclient.Client
	user       fsop.User
	credential *creds.Credential
}

// asClient runs work as this process's user, until the credential expires.
func (r *reach) asClient(ctx context.Context, cmd *cobra.Command, zone ident.Zone, work func(context.Context, backgroundClient) error) error {
	credential, err := r.clientCredential(cmd)
	if err != nil {
		return err
	}
	user, err := commandUser()
	if err != nil {
		return err
	}
	if ends := credential.Identity().Expires; ends != 0 { // From then on each file would fail with a bare EACCES.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, time.Unix(ends, 0), errors.New("the credential has expired, so ask for a new one"))
		defer cancel()
	}
	client, err := dialClient(ctx, fsclient.Options{Addrs: r.addrs, Credential: credential, Zone: zone, Background: true})
	if err != nil {
		return err
	}
	defer client.Close()
	return work(ctx, backgroundClient{client, user, credential})
}

// inBackground is asClient that shows its progress meanwhile.
func (r *reach) inBackground(cmd *cobra.Command, zone ident.Zone, progress func() string, work func(context.Context, backgroundClient) error) error {
	return withProgress(cmd.Context(), cmd, func(ctx context.Context, show func(string)) error {
		show("reaching the cluster")
		return r.asClient(ctx, cmd, zone, func(ctx context.Context, as backgroundClient) error {
			showing, stop := context.WithCancel(ctx)
			defer stop()
			go func() {
				for clock.Sleep(showing, redrawEvery) == nil {
					show(progress())
				}
			}()
			return work(ctx, as)
		})
	})
}

const shareUsage = "do only this `part` of the work, such as 2/8 on the second of eight machines"

// parseShare reads the text of --share, if that is given.
func parseShare(cmd *cobra.Command, text string) (walk.Share, error) {
	first, second, _ := strings.Cut(text, "/")
	number, _ := strconv.Atoi(first) // Zero is refused.
	shares, _ := strconv.Atoi(second)
	switch {
	case !cmd.Flags().Changed("share"):
		return walk.Share{}, nil
	case number < 1 || number > shares:
		return walk.Share{}, fmt.Errorf("--share %q is no part: for eight machines, give them 1/8 to 8/8", text)
	}
	return walk.Share{Index: number - 1, Of: shares}, nil
}
