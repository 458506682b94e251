package cli

import (
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
)

// completeNames lets the shell complete, in every command, the flags that take a name from the configuration.
func (o *options) completeNames(root *cobra.Command) {
	processes := func(role identity.Role) func(*config.Config) []string {
		return func(cfg *config.Config) (names []string) {
			for _, p := range identity.Processes(cfg) {
				if p.Role == role {
					names = append(names, p.Name)
				}
			}
			return names
		}
	}
	clusters := func(cfg *config.Config) []string {
		return []string{string(cfg.Clusters[0].Name), string(cfg.Clusters[1].Name)}
	}
	nodes := func(cfg *config.Config) (names []string) {
		for _, node := range cfg.Clusters[0].Nodes {
			names = append(names, string(node.Name))
		}
		return names
	}
	for _, cmd := range root.Commands() {
		named := processes(identity.Coordinator)
		if cmd.Name() == "witness" {
			named = processes(identity.Etcd)
		}
		for flag, list := range map[string]func(*config.Config) []string{
			"server": processes(identity.Agent), "name": named, "primary": clusters, "to": clusters, "node": nodes,
		} {
			// It fails for a command that has no such flag.
			_ = cmd.RegisterFlagCompletionFunc(flag, func(*cobra.Command, []string, string) (names []string, _ cobra.ShellCompDirective) {
				if cfg, err := config.Load(o.configPath); err == nil {
					names = list(cfg)
				}
				return names, cobra.ShellCompDirectiveNoFileComp
			})
		}
	}
	root.InitDefaultCompletionCmd()
	for _, cmd := range root.Commands() {
		if cmd.Name() == "completion" {
			cmd.Example = "  source <(tidemark completion bash)"
			for _, shell := range cmd.Commands() {
				shell.Example = "  tidemark completion " + shell.Name()
			}
		}
	}
}
