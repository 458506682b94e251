package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// addDisbelieve gives a command the operator's way past a stolen machine that claims to know more than etcd.
func addDisbelieve(cmd *cobra.Command) {
	cmd.Flags().StringSlice("disbelieve", nil, "the `NAME` of a standby's server whose claim to know more than etcd is forged")
}

// disbelieved checks the names, and says what the operator is taking on.
func (o *options) disbelieved(cmd *cobra.Command, cfg *config.Config) (servers []fleet.ServerName, err error) {
	names, err := cmd.Flags().GetStringSlice("disbelieve")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		server, err := cfg.Server(fleet.ServerName(name))
		if err != nil {
			return nil, err
		}
		servers = append(servers, server.Name)
		fmt.Fprintf(o.commentary(), "Disbelieving %s. If it truly knows of a later handoff, there may be two writable sides.\n", name)
	}
	return servers, nil
}
