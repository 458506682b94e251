package doctor

import (
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
)

// checkFenceHook tells beforehand of a refusal that would otherwise come amid a disaster.
func (r *Report) checkFenceHook(cfg *config.Config) {
	if strings.TrimSpace(cfg.Hooks.Fence) == "" {
		r.add(Failover, Warning, cfg.Path, `there is no hook "fence", so if two sites are lost, "failover --force", "rebuild --without" and "unfence" are refused`,
			"Set hooks.fence to a command that powers a cluster or a server off. See docs/operating/hooks.md.")
	}
}
