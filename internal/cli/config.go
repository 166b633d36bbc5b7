package cli

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"evac/internal/base/yamlfile"
)

const (
	maxConfigListLength = 1000

	configHelp = `

Every flag can also be a variable (EVAC_DATA_DIR for --data-dir) or a key of the YAML file that --config
names (data_dir). A flag overrides a variable, and a variable overrides the file.`
)

// addConfigFlag lets the environment and a file supply the flags of command.
func addConfigFlag(command *cobra.Command) {
	path := command.Flags().String("config", "", "YAML `file` with values for the other flags")
	rejectRepetition(command, "config")
	command.Long = cmp.Or(command.Long, command.Short+".") + configHelp
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if err := applyEnvironment(command.Flags()); err != nil || *path == "" {
			return err
		}
		return applyConfigFile(command.Flags(), *path)
	}
}

func formatConfigKey(flag *pflag.Flag) string { return strings.ReplaceAll(flag.Name, "-", "_") }

// applyEnvironment treats an empty variable as unset.
func applyEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "EVAC_" + strings.ToUpper(formatConfigKey(flag))
		if text := os.Getenv(name); text != "" && !flag.Changed && err == nil {
			if flag.Changed, err = true, flag.Value.Set(text); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	return err
}

func applyConfigFile(flags *pflag.FlagSet, path string) error {
	data, err := yamlfile.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read --config: %w", err)
	}
	parser, setters := &yamlfile.Parser{File: path}, yamlfile.Setters{}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name == "config" || flag.Name == "help" {
			return
		}
		isOverridden := flag.Changed
		setters[formatConfigKey(flag)] = func(value yamlfile.Value) {
			if !isOverridden {
				setFlag(parser, flag, value)
			}
		}
	})
	parser.ParseMapping(parser.ParseDocument(data, "the configuration"), setters)
	return parser.Err
}

func setFlag(parser *yamlfile.Parser, flag *pflag.Flag, value yamlfile.Value) {
	var texts []string
	switch _, isList := flag.Value.(pflag.SliceValue); {
	case isList && value.Node.Kind == yaml.SequenceNode:
		parser.ParseList(value, maxConfigListLength, func(item yamlfile.Value) { texts = append(texts, parser.ParseText(item)) })
	case flag.Value.Type() == "bool":
		texts = []string{fmt.Sprint(parser.ParseBoolean(value))}
	default:
		texts = []string{parser.ParseText(value)}
	}
	for _, text := range texts {
		if err := flag.Value.Set(text); err != nil {
			parser.RecordError(value.Node.Line, "%s: %v", value.Key, err)
		}
		flag.Changed = true
	}
}
