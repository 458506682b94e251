package cli

import (
	"fmt"
	"io"
	"net"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/operate/console"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/transport"
)

func consoleCommand(o *options) *cobra.Command {
	var address string
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Serve a read-only web page about the deployment",
		Long: `Serve a page that shows who is primary, the age of sync points, every shard, what holds them back, the ledger and past
handoffs. It can change nothing, and a viewer's certificate is enough.

The page has no login. It shows names and checksums but no rows. To share it, put it behind a proxy that has one.`,
		Example: "  tidemark console\n  tidemark --as viewer console --listen 0.0.0.0:7480",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return problem.New(problem.BadConfig, "cannot listen on %s: %w", address, err).
					WithHint("Choose another address with --listen. Port 0 takes any that is free.")
			}
			defer listener.Close()
			url := "http://" + listener.Addr().String() + "/"
			if err := o.print(map[string]string{"url": url}, func(w io.Writer) { fmt.Fprintf(w, "The console is at %s\n", url) }); err != nil {
				return err
			}
			ctx, c := cmd.Context(), console.New(d.sources())
			go c.Run(ctx)
			if err := transport.ServeHTTPOn(ctx, c.Handler(console.IsLocal(address)), listener); ctx.Err() == nil {
				return err
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&address, "listen", "127.0.0.1:7480", "the `ADDRESS` to serve on")
	return cmd
}
