package provision

import (
	"github.com/acfl/acfl/internal/config"
	"github.com/acfl/acfl/internal/daemon"
)

// formatData reads the written file back, so that it formats exactly the directory that the node will open.
func formatData(configFile string) error {
	settings, err := config.Load(configFile)
	if err != nil {
		return err
	}
	return daemon.FormatData(settings)
}
