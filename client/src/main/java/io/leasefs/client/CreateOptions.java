package io.leasefs.client;

/**
 * How a file is created.
 *
 * @param overwrite atomically moves an existing file at the path, open or not, to the trash
 * @param createParents creates missing ancestor directories
 * @param publishOnClose gives the file its name only when it is closed, so that it appears whole or not at all
 */
public record CreateOptions(boolean overwrite, boolean createParents, boolean publishOnClose) {
    public static final CreateOptions DEFAULT = new CreateOptions(false, false, false);

    public CreateOptions withOverwrite(boolean isEnabled) {
        return new CreateOptions(isEnabled, createParents, publishOnClose);
    }

    public CreateOptions withCreateParents(boolean isEnabled) {
        return new CreateOptions(overwrite, isEnabled, publishOnClose);
    }

    public CreateOptions withPublishOnClose(boolean isEnabled) {
        return new CreateOptions(overwrite, createParents, isEnabled);
    }
}
